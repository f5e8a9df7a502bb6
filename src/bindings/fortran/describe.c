/* Fortran cannot ask an argument of any type and rank what it is, but C can. */
#include <ISO_Fortran_binding.h>

#include "gridcast/gridcast.h"

/* Both are mirrored in gridcast_c.f90. */
enum Flaw { kNone, kStrided, kAssumedSize };

struct Buffer {
  void* start;
  size_t bytes;
  size_t element_size;
  gridcast_type type;
  enum Flaw flaw;
};

static gridcast_type type_of(const CFI_cdesc_t* array) {
  if (array->type == CFI_type_double) return GRIDCAST_F64;
  if (array->type == CFI_type_float) return GRIDCAST_F32;
  if (array->type == CFI_type_int32_t) return GRIDCAST_I32;
  if (array->type == CFI_type_int64_t) return GRIDCAST_I64;
  return GRIDCAST_BYTE;
}

struct Buffer gridcast_fortran_describe(const CFI_cdesc_t* array) {
  struct Buffer buffer = {array->base_addr, array->elem_len, array->elem_len, type_of(array),
                          kNone};
  for (int i = 0; i < array->rank; ++i) {
    const CFI_dim_t* dimension = &array->dim[i];
    if (dimension->extent > 1 && dimension->sm != (CFI_index_t)buffer.bytes) buffer.flaw = kStrided;
    if (dimension->extent < 0) buffer.flaw = kAssumedSize;
    buffer.bytes *= dimension->extent;
  }
  if (buffer.bytes == 0) buffer.flaw = kNone;
  return buffer;
}

struct Buffer gridcast_fortran_buffer(const CFI_cdesc_t* variable) {
  return gridcast_fortran_describe(variable);
}
