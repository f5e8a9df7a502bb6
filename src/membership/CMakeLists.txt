gridcast_layer(membership USES base grid fabric)
