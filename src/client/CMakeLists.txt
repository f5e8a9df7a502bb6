gridcast_layer(client USES plan fabric engine LIBRARIES Threads::Threads)
