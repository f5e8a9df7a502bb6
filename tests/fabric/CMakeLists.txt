gridcast_tests(fabric USES gridcast_fabric)
