# Installs the command, the public headers, and the client with the modules below it as the library chainps::client.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

add_library(chainps_library STATIC)
foreach(module base ring wire session os net shared_session client queue)
  target_sources(chainps_library PRIVATE $<TARGET_OBJECTS:chainps_${module}>)
endforeach()
set_target_properties(chainps_library PROPERTIES OUTPUT_NAME chainps EXPORT_NAME client LINKER_LANGUAGE CXX)
target_compile_features(chainps_library INTERFACE cxx_std_20)
target_link_libraries(chainps_library PRIVATE OpenSSL::SSL Threads::Threads)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/chainps)
write_basic_package_version_file(chainps-config-version.cmake COMPATIBILITY SameMajorVersion)
install(TARGETS chainps)
install(TARGETS chainps_library EXPORT chainps-targets INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/chainps TYPE INCLUDE)
install(EXPORT chainps-targets NAMESPACE chainps:: DESTINATION ${package_directory})
install(FILES cmake/chainps-config.cmake ${PROJECT_BINARY_DIR}/chainps-config-version.cmake
  DESTINATION ${package_directory})
