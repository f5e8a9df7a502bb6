gridcast_layer(runtime USES base os grid fabric membership engine client checkpoint observe config
               transport bootstrap PRECOMPILED asio)
target_link_options(gridcast_runtime INTERFACE  # See static_objects.cpp.
                    LINKER:--wrap=__cxa_atexit,--undefined=__wrap___cxa_atexit)

# What users link. It exports include/gridcast and nothing else.
add_library(gridcast SHARED $<TARGET_OBJECTS:gridcast_runtime> $<TARGET_OBJECTS:gridcast_checkpoint>
                            $<TARGET_OBJECTS:gridcast_client>)
target_include_directories(gridcast PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(gridcast PRIVATE gridcast_runtime)
target_link_options(gridcast PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                                     LINKER:-z,nodelete)
set_target_properties(gridcast PROPERTIES VERSION ${PROJECT_VERSION}
                      SOVERSION 1  # Raise it whenever a struct of gridcast.h changes its size or offsets.
                      LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
