// The job's secret. It is never printed, and never leaves the process by Gridcast's own sockets.
#pragma once

#include <array>
#include <cstddef>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>

namespace gridcast::config {

using Digest = std::array<unsigned char, 32>;

class Key {
 public:
  explicit Key(std::span<const std::byte> secret);
  // These throw std::invalid_argument. A key file must be random, and this user's alone.
  static Key read(const std::filesystem::path& file) { return of_secret(read_secret(file)); }
  static void create_file(const std::filesystem::path& file);
  // The same in steps, for whoever makes a copy. A secret is what the file holds.
  static std::string read_secret(const std::filesystem::path& file);
  static Key of_secret(std::string secret);
  static void create_file(const std::filesystem::path& file, std::string_view secret);

  Digest sign(std::span<const std::byte> message) const;
  bool signed_it(std::span<const std::byte> message, std::span<const std::byte> signature) const;
  // A new secret, unrelated to any signature and to that of any other purpose or context. A purpose
  // has at most 16 characters.
  Digest derive(std::string_view purpose, std::span<const std::byte> context) const;
  // A key made of such a secret.
  Key subkey(std::string_view purpose, std::span<const std::byte> context = {}) const;

 private:
  Digest bytes_{};
};

Digest random_digest();

}  // namespace gridcast::config
