# Fails if a file in MODULE_DIRECTORY includes a project header from a directory that MODULE_PATTERN does not match.
file(GLOB_RECURSE paths ${MODULE_DIRECTORY}/*.cc ${MODULE_DIRECTORY}/*.h)
foreach(path ${paths})
  file(STRINGS ${path} includes REGEX "^#include \"")
  list(FILTER includes EXCLUDE REGEX "\"${MODULE_PATTERN}/")
  foreach(include ${includes})
    message(SEND_ERROR "${path}: ${include} names a module that is not among its dependencies in CMakeLists.txt")
  endforeach()
endforeach()
