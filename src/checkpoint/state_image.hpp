// One rank's state as one run of bytes: the names and sizes of its parts, and then their contents.
// Users have it stored on disk: see docs/checkpoint-format.md.
#pragma once

#include "base/codec.hpp"
#include "checkpoint/image_memory.hpp"
#include "client/library_buffers.hpp"
#include "gridcast/state.hpp"

namespace gridcast::checkpoint {

using ResultViews = std::vector<std::shared_ptr<client::ResultView>>;

// An image ends with the rank's shared results. See saved_results.hpp.
struct ResultInImage {
  std::uint64_t key = 0;
  std::size_t size = 0;
};
std::vector<ResultInImage> results_in(std::span<const std::byte> image, ImageMemory& memory);

// Throws std::invalid_argument unless each part has a name and bytes of its own.
void require_distinct_parts(const RankState& state);

class StateImage {
 public:
  // Throws std::invalid_argument for a state that is wrong by itself. It must outlive this.
  StateImage(const RankState& state, ImageMemory& memory, ResultViews results = {});

  // For a request, whose image must have the size of the `last`. That may be from an earlier
  // release, or have had long records, so each part's form takes just the room that it had there.
  void give_forms_as_in(std::span<const std::byte> last);
  std::size_t size() const { return size_; }
  // Fills `piece` with the image's bytes from `offset` on.
  void pack(std::span<std::byte> piece, std::size_t offset = 0) const;
  // Throws std::invalid_argument, naming the first part that is not as it was saved. `image`
  // may be any bytes.
  void require_fit(std::span<const std::byte> image) const;
  // This takes one that fits, with its results cut off. It needs no memory.
  void unpack(std::span<const std::byte> image) const;
  // This takes a whole one that fits. Whether unpack() would change none of the program's parts.
  bool is_held_by(std::span<const std::byte> image) const;

 private:
  void begin_with(base::Bytes contents);
  std::size_t bytes_of_parts() const;
  std::span<const std::byte> bytes_of(std::size_t part) const;

  const RankState& state_;
  ImageMemory& memory_;
  ResultViews results_;
  base::Bytes contents_;  // The list of parts, encoded.
  std::size_t size_ = 0;
  std::vector<std::size_t> ends_;  // Of each part and result, in the image.
};

}  // namespace gridcast::checkpoint
