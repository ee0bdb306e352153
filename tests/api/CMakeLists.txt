# The public C++ API, against clusters of real processes.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
chainps_add_test(api_test chainps_launcher ${sources})
target_link_libraries(api_test PRIVATE chainps_queue chainps_range)
add_dependencies(api_test chainps)
target_compile_definitions(api_test PRIVATE CHAINPS_EXECUTABLE="$<TARGET_FILE:chainps>")
