// Where the decoder puts plain bytes, a piece at a time. For streaming stores, every piece is made
// and checksummed in the same few kB, which stay in the nearest cache.
#pragma once

#include <algorithm>
#include <optional>

#include "base/checksum.hpp"
#include "base/streaming_copy.hpp"
#include "coding/coder.hpp"

namespace gridcast::coding {

class PlainWriter {
 public:
  static constexpr std::size_t kPieceBytes = 4096;

  PlainWriter(std::span<std::byte> plain, Stores stores) : plain_(plain), next_(plain.data()) {
    if (stores == Stores::streaming) next_ = stream_.emplace(plain.data()).piece.data();
  }

  std::byte* next_piece() const { return next_; }
  void add_piece(std::size_t size) {
    if (stream_) return copy({next_, size});
    next_ += size;
  }
  void copy(std::span<const std::byte> bytes) {
    if (!stream_) return void(next_ = std::copy(bytes.begin(), bytes.end(), next_));
    stream_->checksum.add(bytes);
    stream_->writer.write(bytes);
  }
  // Once it is full.
  std::uint64_t checksum() const {
    return stream_ ? stream_->checksum.value() : base::checksum(plain_);
  }

 private:
  struct Stream {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): a piece is written before it is read.
    explicit Stream(std::byte* to) : writer(to) {}

    alignas(64) std::array<std::byte, kPieceBytes> piece;
    base::RunningChecksum checksum;
    base::StreamingWriter writer;
  };

  std::span<std::byte> plain_;
  std::byte* next_;
  std::optional<Stream> stream_;
};

}  // namespace gridcast::coding
