// The shared results that a rank's checkpoint holds beside its state. A program cannot write them,
// so it could not put them back itself.
//
// A save reads each result that the rank has open. A restore gives the rank its own copy of each,
// until its next call that names the result, and zeroes those that the checkpoint lacks. A program
// may open a result only after its restore, so this keeps each restored one until then.
#pragma once

#include <map>

#include "checkpoint/state_image.hpp"
#include "client/session.hpp"

namespace gridcast::checkpoint {

class SavedResults {
 public:
  // Under the session's lock.
  void note_opened(const std::shared_ptr<client::ResultView>& view);

  ResultViews to_save(client::Session& session);
  // For a request, whose image must have the size of the `last`. It has that one's results even if
  // they have been closed, and no others that are only zeros.
  ResultViews to_save_as_in(std::span<const std::byte> last, ImageMemory& memory,
                            client::Session& session);
  // Those that `image` holds, in its order. It changes none. Throws std::bad_alloc.
  ResultViews open_those_in(std::span<const std::byte> image, ImageMemory& memory,
                            client::Session& session);
  // Under the session's lock, with what that gave. Returns the rest of the image.
  std::span<const std::byte> restore(const ResultViews& views, std::span<const std::byte> image,
                                     ImageMemory& memory);

 private:
  struct Entry {
    std::weak_ptr<client::ResultView> view;
    std::shared_ptr<client::ResultView> kept;  // From a restore, until the program has it.
  };

  void track(const std::shared_ptr<client::ResultView>& view);

  std::map<std::uint64_t, Entry> by_key_;
  std::atomic<bool> has_any_ = false;
};

}  // namespace gridcast::checkpoint
