gridcast_layer(bench USES gridcast_history gridcast_launch gridcast_runtime gridcast_sim xxhash
                          nlohmann_json::nlohmann_json)
# Every byte of every rank passes through these loops.
set_source_files_properties(inputs.cpp PROPERTIES COMPILE_OPTIONS -O3)
