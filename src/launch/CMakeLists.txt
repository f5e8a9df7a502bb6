gridcast_layer(launch USES base os grid observe config transport bootstrap runtime
               PRECOMPILED asio)
