# A script that each build runs. It writes OUTPUT_FILE, a source file that defines get_version_text(), from VERSION and
# the commit that SOURCE_DIRECTORY has checked out. An unchanged file keeps its timestamp, so nothing is rebuilt.

# --git-dir keeps an unpacked archive from reporting the commit of an enclosing repository.
execute_process(COMMAND git --git-dir "${SOURCE_DIRECTORY}/.git" rev-parse --verify --short=12 HEAD
  OUTPUT_VARIABLE commit OUTPUT_STRIP_TRAILING_WHITESPACE RESULT_VARIABLE exit_code ERROR_QUIET)
if(exit_code EQUAL 0)
  string(APPEND VERSION " (commit ${commit})")
endif()

file(CONFIGURE OUTPUT "${OUTPUT_FILE}" CONTENT [[
namespace chainps {
const char* get_version_text() { return "chainps @VERSION@"; }
}
]] @ONLY)
