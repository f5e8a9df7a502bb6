gridcast_layer(check USES base os grid observe config bootstrap launch report
               PRECOMPILED asio)
