gridcast_layer(cli USES gridcast_check gridcast_report gridcast_bench gridcast_launch)

add_executable(gridcast_command main.cpp)
set_target_properties(gridcast_command PROPERTIES OUTPUT_NAME gridcast)
target_compile_definitions(gridcast_command PRIVATE GRIDCAST_VERSION="${PROJECT_VERSION}")
target_link_libraries(gridcast_command PRIVATE gridcast_cli)
