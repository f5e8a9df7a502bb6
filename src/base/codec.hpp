// Turns messages into bytes and back. Every length is checked.
//
// A message lists its members once, in `auto fields() { return std::tie(a, b); }`.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <iterator>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <utility>
#include <variant>
#include <vector>

namespace gridcast::base {

using Bytes = std::vector<std::byte>;

template <class T>
concept Encodable = requires(T message) {
  message.fields();
};

template <class T>
concept EncodedAsNumber = std::is_integral_v<T> || std::is_enum_v<T>;

class Encoder {
 public:
  // It uses the memory of `spare`.
  explicit Encoder(Bytes spare = {}) : bytes_(std::move(spare)) { bytes_.clear(); }
  Bytes take() { return std::move(bytes_); }

  template <EncodedAsNumber T>
  void put(T value) {
    write_digits(static_cast<std::uint64_t>(value), std::back_inserter(bytes_));
  }
  // A call's counts, one for each rank. The bytes are those of any other vector.
  void put(const std::vector<std::size_t>& values);
  void put(std::chrono::nanoseconds value) { put(value.count()); }
  void put(std::chrono::steady_clock::time_point value) { put(value.time_since_epoch()); }
  void put(const Bytes& value) { put_raw(value); }
  void put(const std::string& value) { put_raw(std::as_bytes(std::span(value))); }
  template <Encodable T>
  void put(const T& message) {
    std::apply([&](const auto&... field) { (put(field), ...); }, const_cast<T&>(message).fields());
  }
  template <class A, class B>
  void put(const std::pair<A, B>& pair) {
    put(pair.first);
    put(pair.second);
  }
  template <class T>
  void put(const std::optional<T>& value) {
    put(value.has_value());
    if (value) put(*value);
  }
  template <class... T>
  void put(const std::variant<T...>& value) {
    put(value.index());
    std::visit([this](const auto& held) { this->put(held); }, value);
  }
  template <class T>
  void put(const std::vector<T>& values) {
    put(values.size());
    for (const auto& value : values) put(value);
  }
  template <class K, class V>
  void put(const std::map<K, V>& values) {
    put(values.size());
    for (const auto& value : values) put(value);
  }

 private:
  template <class Output>
  static Output write_digits(std::uint64_t rest, Output to) {
    for (; rest >= 0x80; rest >>= 7U) *to++ = static_cast<std::byte>(rest | 0x80U);
    *to++ = static_cast<std::byte>(rest);
    return to;
  }
  void put_raw(std::span<const std::byte> raw) {
    put(raw.size());
    bytes_.insert(bytes_.end(), raw.begin(), raw.end());
  }

  Bytes bytes_;
};

// After the first thing that does not fit, everything reads as zero and finished() is false.
class Decoder {
 public:
  explicit Decoder(std::span<const std::byte> bytes) : rest_(bytes) {}
  bool finished() const { return sound_ && rest_.empty(); }

  template <EncodedAsNumber T>
  void get(T& value) {
    value = static_cast<T>(number());
  }
  void get(std::chrono::nanoseconds& value) { value = std::chrono::nanoseconds(number()); }
  void get(std::chrono::steady_clock::time_point& value) {
    value = std::chrono::steady_clock::time_point(std::chrono::nanoseconds(number()));
  }
  void get(std::vector<std::size_t>& values);
  void get(Bytes& value) {
    const auto raw = take_raw();
    value.assign(raw.begin(), raw.end());
  }
  void get(std::string& value) {
    const auto raw = take_raw();
    value.assign(reinterpret_cast<const char*>(raw.data()), raw.size());
  }
  template <Encodable T>
  void get(T& message) {
    std::apply([&](auto&... field) { (get(field), ...); }, message.fields());
  }
  template <class A, class B>
  void get(std::pair<A, B>& pair) {
    get(pair.first);
    get(pair.second);
  }
  template <class T>
  void get(std::optional<T>& value) {
    if (number() != 0) get(value.emplace());
  }
  template <class... T>
  void get(std::variant<T...>& value) {
    const std::uint64_t wanted = number();
    if (wanted >= sizeof...(T)) fail();
    std::uint64_t at = 0;
    ((at++ == wanted ? get(value.template emplace<T>()) : void()), ...);
  }
  template <class T>
  void get(std::vector<T>& values) {
    for (std::size_t left = length(); left > 0 && sound_; --left) get(values.emplace_back());
  }
  template <class K, class V>
  void get(std::map<K, V>& values) {
    for (std::size_t left = length(); left > 0 && sound_; --left) {
      std::pair<K, V> entry{};
      get(entry);
      values.insert(std::move(entry));
    }
  }

 private:
  std::uint64_t fail() {
    sound_ = false;
    rest_ = {};
    return 0;
  }
  std::uint64_t number() {
    if (rest_.empty() || rest_.front() >= std::byte{0x80}) return long_number();
    return static_cast<std::uint64_t>(std::exchange(rest_, rest_.subspan(1)).front());
  }
  std::uint64_t long_number() {
    std::uint64_t value = 0;
    for (unsigned shift = 0; shift < 64 && !rest_.empty(); shift += 7) {
      const auto digit = static_cast<std::uint64_t>(rest_.front());
      rest_ = rest_.subspan(1);
      value |= (digit & 0x7fU) << shift;
      if (digit < 0x80) return value;
    }
    return fail();
  }
  std::size_t length() {
    const std::uint64_t claimed = number();
    return claimed <= rest_.size() ? claimed : fail();
  }
  std::span<const std::byte> take_raw() {
    const std::size_t size = length();
    const auto raw = rest_.first(size);
    rest_ = rest_.subspan(size);
    return raw;
  }

  std::span<const std::byte> rest_;
  bool sound_ = true;
};

template <class T>
Bytes encode(const T& message, Bytes spare = {}) {
  Encoder encoder(std::move(spare));
  encoder.put(message);
  return encoder.take();
}

template <class T>
std::optional<T> decode(std::span<const std::byte> bytes) {
  Decoder decoder(bytes);
  T message{};
  decoder.get(message);
  return decoder.finished() ? std::optional(std::move(message)) : std::nullopt;
}

}  // namespace gridcast::base
