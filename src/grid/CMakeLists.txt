gridcast_layer(grid USES fmt::fmt-header-only)
