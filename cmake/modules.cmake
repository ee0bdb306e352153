# Defines the library chainps_<name> from src/<name>/. The remaining arguments are its dependencies, which must be
# defined already, so modules form no cycle. Its build fails if it includes a header of any other module.
function(chainps_add_module name)
  set(directory ${PROJECT_SOURCE_DIR}/src/${name})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${directory}/*.cc)
  add_library(chainps_${name} STATIC ${sources})
  target_link_libraries(chainps_${name} PUBLIC ${ARGN})
  chainps_use_precompiled_headers(chainps_${name} chainps_common_headers)

  set(visible_modules ${name})
  foreach(dependency ${ARGN})
    get_property(inherited_modules TARGET ${dependency} PROPERTY CHAINPS_VISIBLE_MODULES)
    list(APPEND visible_modules ${inherited_modules})
  endforeach()
  list(REMOVE_DUPLICATES visible_modules)
  set_property(TARGET chainps_${name} PROPERTY CHAINPS_VISIBLE_MODULES ${visible_modules})
  list(JOIN visible_modules "|" module_pattern)
  add_custom_command(TARGET chainps_${name} PRE_LINK VERBATIM
    COMMAND ${CMAKE_COMMAND} -DMODULE_DIRECTORY=${directory} "-DMODULE_PATTERN=(${module_pattern}|chainps)"
            -P ${PROJECT_SOURCE_DIR}/cmake/check_includes.cmake)
endfunction()
