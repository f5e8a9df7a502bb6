gridcast_tests(launch USES gridcast_launch)
add_dependencies(launch_tests gridcast_command)
target_compile_definitions(launch_tests PRIVATE GRIDCAST_BUILD="${PROJECT_BINARY_DIR}")
