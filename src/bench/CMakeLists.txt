gridcast_layer(bench USES gridcast_history gridcast_launch gridcast_runtime gridcast_sim xxhash
                          nlohmann_json::nlohmann_json)
