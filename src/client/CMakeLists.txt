gridcast_layer(client USES base os grid plan fabric engine LIBRARIES Threads::Threads)
