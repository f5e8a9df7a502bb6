gridcast_layer(client USES base os plan fabric engine LIBRARIES Threads::Threads)
