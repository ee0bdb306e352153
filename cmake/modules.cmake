# Defines the library chainps_<name> from src/<name>/. The remaining arguments are its dependencies.
function(chainps_add_module name)
  file(GLOB sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${name}/*.cc)
  add_library(chainps_${name} STATIC ${sources})
  target_link_libraries(chainps_${name} PUBLIC ${ARGN})
  chainps_use_precompiled_headers(chainps_${name} chainps_common_headers)
endfunction()
