gridcast_layer(launch USES base os grid storage observe config transport bootstrap runtime
               PRECOMPILED asio)
