gridcast_layer(observe USES base grid engine LIBRARIES nlohmann_json::nlohmann_json
               PRECOMPILED json)
