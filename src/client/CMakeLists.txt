gridcast_layer(client USES os plan fabric engine LIBRARIES Threads::Threads)
