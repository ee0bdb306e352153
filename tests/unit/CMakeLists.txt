# Each directory <module>/ becomes the executable <module>_test.
file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*.cc)
list(TRANSFORM modules REPLACE "/.*" "")
list(REMOVE_DUPLICATES modules)
foreach(module ${modules})
  file(GLOB sources ${module}/*.cc)
  chainps_add_test(${module}_test chainps_${module} ${sources})
endforeach()

# It starts a real etcd.
target_link_libraries(manager_test PRIVATE chainps_launcher)
