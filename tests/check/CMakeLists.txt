gridcast_tests(check USES gridcast_check)
add_dependencies(check_tests gridcast_command)
target_compile_definitions(check_tests PRIVATE GRIDCAST_BUILD="${PROJECT_BINARY_DIR}"
                                               GRIDCAST_SOURCE="${PROJECT_SOURCE_DIR}")
