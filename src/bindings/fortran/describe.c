/* Fortran cannot ask an argument of any type and rank what it is, but C can. */
#include <ISO_Fortran_binding.h>
#include <stdio.h>
#include <stdlib.h>

#include "gridcast/gridcast.h"

/* Both are mirrored in gridcast_c.f90. */
enum Flaw { kNone, kStrided, kAssumedSize, kMaybePolymorphic, kMaybeSubstring, kPartOfEach };

struct Buffer {
  void* start;
  size_t bytes;
  size_t element_size;
  gridcast_type type;
  enum Flaw flaw;
  const void* dynamic_type;
};

static gridcast_type type_of(const CFI_cdesc_t* array) {
  if (array->type == CFI_type_double) return GRIDCAST_F64;
  if (array->type == CFI_type_float) return GRIDCAST_F32;
  if (array->type == CFI_type_double_Complex) return GRIDCAST_C128;
  if (array->type == CFI_type_float_Complex) return GRIDCAST_C64;
  if (array->type == CFI_type_int32_t) return GRIDCAST_I32;
  if (array->type == CFI_type_int64_t) return GRIDCAST_I64;
  return GRIDCAST_BYTE;
}

/* A polymorphic variable comes with the length of its declared type. An array's stride gives away
 * that its elements are longer. A scalar has none, and looks just like one of the declared type.
 * A class(*) array comes as one of addresses, whatever it holds, so its stride says nothing. */
static int may_be_longer(const CFI_cdesc_t* array) {
  if (array->type == CFI_type_other || array->type == CFI_type_cptr) return 1;
  return array->type == CFI_type_struct &&
         (array->rank == 0 || array->dim[0].sm != (CFI_index_t)array->elem_len);
}

/* gfortran gives a(5:2) the extent -2. A last extent of -1 is also an assumed-size array's. */
static int is_empty(const CFI_cdesc_t* array) {
  for (int i = 0; i < array->rank; ++i) {
    const CFI_index_t extent = array->dim[i].extent;
    if (extent <= 0 && (extent != -1 || i < array->rank - 1)) return 1;
  }
  return 0;
}

struct Buffer gridcast_fortran_buffer(const CFI_cdesc_t* array) {
  struct Buffer buffer = {array->base_addr, 0, array->elem_len, type_of(array), kNone, NULL};
  if (is_empty(array)) return buffer;
  buffer.bytes = array->elem_len;
  for (int i = 0; i < array->rank; ++i) {
    const CFI_dim_t* dimension = &array->dim[i];
    if (dimension->extent > 1 && dimension->sm != (CFI_index_t)buffer.bytes) buffer.flaw = kStrided;
    if (dimension->extent < 0) buffer.flaw = kAssumedSize;
    buffer.bytes *= dimension->extent;
  }
  if (buffer.bytes == 0) buffer.flaw = kNone;
  if (buffer.flaw == kNone && may_be_longer(array)) buffer.flaw = kMaybePolymorphic;
  return buffer;
}

/* For a variable that has come through a type(*) argument, which may lose a string's length. */
struct Buffer gridcast_fortran_describe(const CFI_cdesc_t* array) {
  struct Buffer buffer = gridcast_fortran_buffer(array);
  if (array->rank == 0 && (array->type & CFI_type_mask) == CFI_type_Character) {
    buffer.flaw = kMaybeSubstring;
  }
  return buffer;
}

static void say_why(void) {
  fputs(
      "gridcast: a request went out of scope, or was started again, while it was open: wait for "
      "it first, and keep no copy of it\n",
      stderr);
}

/* The routine is freeing its arrays, so nothing may come before the node halts, which is exit()'s
 * first act. ERROR STOP would print a backtrace first. */
void gridcast_fortran_die_of_open_request(void) {
  atexit(say_why);
  exit(EXIT_FAILURE);
}
