/* gfortran's own records. They have had these layouts since GCC 8. */
#pragma once

#include <stddef.h>

struct Array {
  void* start;
  size_t offset;
  size_t element_size;
  int version;
  signed char rank;
  signed char type;
  short attribute;
  ptrdiff_t span;
  struct {
    ptrdiff_t stride, lower_bound, upper_bound;
  } dimensions[];
};

struct DynamicType {
  int hash;
  size_t size;
  const void* parent;
  const void* initial_value;
  void (*copy)(const void* from, void* to);
  const void* finalize; /* Null unless it has a final procedure or an allocatable component. */
};
