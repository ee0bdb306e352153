# Links `target` so that it runs on any machine with glibc: with a static C++ runtime, and without an RPATH.
function(chainps_link_portably target)
  # A shared object must use the process's unwinder.
  target_link_options(${target} PRIVATE
    -static-libstdc++ $<$<STREQUAL:$<TARGET_PROPERTY:TYPE>,EXECUTABLE>:-static-libgcc>)
  set_target_properties(${target} PROPERTIES SKIP_BUILD_RPATH ON)
  if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
    # conda's GCC adds -rpath to link_command in its installed specs file. Restore the built-in definition.
    execute_process(COMMAND ${CMAKE_CXX_COMPILER} -dumpspecs OUTPUT_VARIABLE specs COMMAND_ERROR_IS_FATAL ANY)
    string(REGEX MATCH "\\*link_command:\n([^\n]+\n)+" link_command "${specs}")
    file(WRITE ${PROJECT_BINARY_DIR}/link_command.specs "${link_command}")
    target_link_options(${target} PRIVATE -specs=${PROJECT_BINARY_DIR}/link_command.specs)
  endif()
endfunction()
