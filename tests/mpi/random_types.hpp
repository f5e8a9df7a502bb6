// The datatypes and data that random_calls.cpp draws from.
#pragma once

#include <mpi.h>

#include <array>
#include <cstring>
#include <random>
#include <string>
#include <vector>

using TypeRandom = std::mt19937;
using RawBytes = std::vector<char>;

inline int below(TypeRandom& random, std::size_t limit) { return int(random() % limit); }

inline std::string digest(const RawBytes& bytes) {
  return std::to_string(std::hash<std::string_view>()({bytes.data(), bytes.size()}));
}

inline std::string name_of(MPI_Datatype type) {
  std::array<char, MPI_MAX_OBJECT_NAME> name{};
  int length = 0;
  MPI_Type_get_name(type, name.data(), &length);
  return name.data();
}

// One way to hold a family's unit in memory.
struct Layout {
  MPI_Datatype type;
  int per_unit = 1;

  // With a margin behind, which no call may touch.
  RawBytes noise(TypeRandom& random, int count) const {
    MPI_Aint lower_bound = 0;
    MPI_Aint extent = 0;
    MPI_Type_get_extent(type, &lower_bound, &extent);
    RawBytes bytes(count * extent + 64);
    for (char& byte : bytes) byte = char(random());
    return bytes;
  }
};

template <class Constructor, class... Arguments>
Layout derived(int per_unit, Constructor constructor, Arguments... arguments) {
  MPI_Datatype type = MPI_DATATYPE_NULL;
  constructor(arguments..., &type);
  MPI_Type_commit(&type);
  return {type, per_unit};
}

inline Layout double_and_int(MPI_Aint double_at, MPI_Aint int_at) {
  return derived(1, MPI_Type_create_struct, 2, std::array{1, 1}.data(),
                 std::array{double_at, int_at}.data(),
                 std::array<MPI_Datatype, 2>{MPI_DOUBLE, MPI_INT}.data());
}

// The layouts of a family have one signature, so ranks may mix them in a call.
inline const std::vector<std::vector<Layout>>& families() {
  static const std::vector<std::vector<Layout>> all = {
      {{MPI_INT, 4},
       derived(2, MPI_Type_contiguous, 2, MPI_INT),
       derived(1, MPI_Type_vector, 2, 2, 5, MPI_INT),
       derived(4, MPI_Type_create_resized, MPI_INT, 0, 12),
       // Without a gap, but out of order.
       derived(1, MPI_Type_create_indexed_block, 4, 1, std::array{3, 0, 2, 1}.data(), MPI_INT),
       // Without a gap, but not at the start.
       derived(1, MPI_Type_create_indexed_block, 1, 4, std::array{3}.data(), MPI_INT)},
      {{MPI_CHAR, 3}, derived(1, MPI_Type_contiguous, 3, MPI_CHAR)},
      {double_and_int(0, 8), double_and_int(8, 0), double_and_int(8, 28)},
  };
  return all;
}

// A type to reduce. Its values are so small that every order of combining gives the same result.
struct NumberType {
  MPI_Datatype type;
  std::vector<MPI_Op> ops;
  RawBytes (*draw)(TypeRandom&, int count);
  // Of the values alone: padding and the sign of a zero may differ.
  std::string (*digest)(const RawBytes&, int count);
};

template <class First, class Second, int kLowest, int kValues>
NumberType number(MPI_Datatype type, std::vector<MPI_Op> ops) {
  constexpr bool kPair = !std::is_void_v<Second>;
  struct Pair {
    First first;
    std::conditional_t<kPair, Second, char> second;
  };
  constexpr std::size_t kExtent = kPair ? sizeof(Pair) : sizeof(First);
  const auto draw = [](TypeRandom& random, int count) {
    RawBytes bytes(count * kExtent);
    for (int i = 0; i < count; ++i) {
      Pair pair{};
      pair.first = First(kLowest + below(random, kValues));
      pair.second = below(random, kValues);
      std::memcpy(&bytes[i * kExtent], &pair, kExtent);
    }
    return bytes;
  };
  const auto values = [](const RawBytes& bytes, int count) {
    std::uint64_t hash = 0;
    for (int i = 0; i < count; ++i) {
      Pair pair{};
      std::memcpy(&pair, &bytes[i * kExtent], kExtent);
      hash = (hash * 1000003 + std::int64_t(pair.first)) * 1000003 + std::int64_t(pair.second);
    }
    return std::to_string(hash);
  };
  return {type, std::move(ops), draw, values};
}

template <class T>
NumberType integer(MPI_Datatype type) {
  return number<T, void, (std::is_signed_v<T> ? -1 : 0), 3>(
      type, {MPI_SUM, MPI_PROD, MPI_MIN, MPI_MAX, MPI_LAND, MPI_LOR, MPI_BAND, MPI_BOR, MPI_BXOR});
}

template <class T>
NumberType real(MPI_Datatype type) {
  return number<T, void, -3, 7>(type, {MPI_SUM, MPI_PROD, MPI_MIN, MPI_MAX});
}

template <class Value, class Index>
NumberType located(MPI_Datatype type) {
  return number<Value, Index, -1, 3>(type, {MPI_MINLOC, MPI_MAXLOC});
}

inline const std::vector<NumberType>& numbers() {
  static const std::vector<NumberType> all = {
      real<double>(MPI_DOUBLE),
      real<float>(MPI_FLOAT),
      real<long double>(MPI_LONG_DOUBLE),
      real<double>(MPI_DOUBLE_PRECISION),
      integer<int>(MPI_INT),
      integer<long>(MPI_LONG),
      integer<unsigned>(MPI_UNSIGNED),
      integer<std::uint64_t>(MPI_UINT64_T),
      integer<short>(MPI_SHORT),
      integer<std::int8_t>(MPI_INT8_T),
      number<unsigned char, void, 0, 256>(MPI_BYTE, {MPI_BAND, MPI_BOR, MPI_BXOR}),
      number<bool, void, 0, 2>(MPI_C_BOOL, {MPI_LAND, MPI_LOR, MPI_LXOR}),
      number<double, double, -2, 5>(MPI_C_DOUBLE_COMPLEX, {MPI_SUM, MPI_PROD}),
      number<float, float, -2, 5>(MPI_COMPLEX, {MPI_SUM, MPI_PROD}),
      located<double, int>(MPI_DOUBLE_INT),
      located<short, int>(MPI_SHORT_INT),
      located<int, int>(MPI_2INT),
      located<double, double>(MPI_2DOUBLE_PRECISION),
  };
  return all;
}
