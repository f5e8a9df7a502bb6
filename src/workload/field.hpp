// A user's own array of floats or doubles, which a workload names as `data`.
#pragma once

#include <cstring>
#include <filesystem>
#include <span>

namespace gridcast::workload {

class Field {
 public:
  // Maps the file, once for each process. Throws std::invalid_argument if it is no such array.
  static const Field& of(const std::filesystem::path& file);

  std::size_t size() const { return bytes_.size() / (has_floats_ ? 4 : 8); }
  double operator[](std::size_t at) const {
    return has_floats_ ? read<float>(at) : read<double>(at);
  }
  std::uint64_t checksum() const;

 private:
  explicit Field(const std::filesystem::path& file);

  template <class T>
  T read(std::size_t at) const {
    T value;
    std::memcpy(&value, &bytes_[at * sizeof value], sizeof value);
    return value;
  }

  std::span<const std::byte> bytes_;
  bool has_floats_;
};

}  // namespace gridcast::workload
