gridcast_tests(fabric QUICK USES gridcast_fabric)
