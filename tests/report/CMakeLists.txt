gridcast_tests(report USES compiled_fmt)
add_dependencies(report_tests gridcast_command)
target_compile_definitions(report_tests PRIVATE GRIDCAST_BUILD="${PROJECT_BINARY_DIR}"
                                                HERE="${CMAKE_CURRENT_SOURCE_DIR}")
