gridcast_layer(cli USES os storage observe config bootstrap sim launch workload bench report check
               PRECOMPILED command)
target_compile_options(gridcast_cli PRIVATE $<$<CONFIG:Release>:-O1>)  # It only reads options.

add_executable(gridcast_command main.cpp)
set_target_properties(gridcast_command PROPERTIES OUTPUT_NAME gridcast)
target_compile_definitions(gridcast_command PRIVATE GRIDCAST_VERSION="${PROJECT_VERSION}")
target_link_libraries(gridcast_command PRIVATE gridcast_cli)
gridcast_precompiled(command gridcast_command)
