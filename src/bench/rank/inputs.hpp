// The bytes that ranks put into one collective, and what must come out.
//
// Element i of rank r's input is common(i) + own(r, i mod lanes), both drawn from the key. So a
// reduction over p ranks has a closed form, and every rank can check every element of its result in
// one pass, whatever p is, and whoever dies meanwhile.
#pragma once

#include <span>

#include "gridcast/types.hpp"
#include "workload/field.hpp"

namespace gridcast::bench {

struct Inputs {
  std::uint64_t key = 0;
  Type type = Type::i64;
  Op op = Op::sum;
  int size = 1;  // Of the communicator.
  // If there is one, field_inputs.hpp makes the values instead, and heeds the next two.
  const workload::Field* field = nullptr;
  bool is_summed = false;
  std::size_t own_part_of = 0;  // With `own_part`, the elements of the whole vector.

  // The first element of a rank's slice, and its end.
  std::pair<std::size_t, std::size_t> own_part(Rank rank) const {
    return {own_part_of * rank / size, own_part_of * (rank + 1) / size};
  }
  // `offset` is where the bytes begin in a rank's input.
  void fill(std::span<std::byte> bytes, Rank rank, std::size_t offset = 0) const;
  // Whether they are the inputs of `ranks`, each combined once. Only a float sum or product of
  // several may differ, by its rounding bound.
  bool held_by(std::span<const std::byte> bytes, std::span<const Rank> ranks,
               std::size_t offset = 0) const;
};

}  // namespace gridcast::bench
