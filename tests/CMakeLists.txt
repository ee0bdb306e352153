find_package(GTest CONFIG REQUIRED)

add_subdirectory(unit)
add_subdirectory(api)
if(CHAINPS_TEST_HOOKS AND EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/simulation/CMakeLists.txt)
  add_subdirectory(simulation)
endif()
