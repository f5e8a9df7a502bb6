#include "sim/node_results.hpp"

#include <sys/mman.h>

#include "client/result_area.hpp"
#include "sim/provenance.hpp"

namespace gridcast::sim {
namespace {

class ReservedView final : public client::ResultView {
 public:
  ReservedView(std::uint64_t its_key, Provenance& provenance, std::span<std::byte> nodes,
               std::span<std::byte> own, bool is_first_slot)
      : ResultView(its_key),
        provenance_(provenance),
        nodes_(nodes),
        own_(own),
        is_first_slot_(is_first_slot) {
    provenance.clear(own);
  }

  std::span<std::byte> bytes() const override { return own_; }
  std::span<std::byte> node_output() const override {
    return is_first_slot_ ? nodes_ : std::span<std::byte>();
  }

 private:
  void show(bool /*is_shown_already*/) override { provenance_.copy(nodes_, own_.data()); }
  void hide() override { provenance_.clear(own_); }
  void cover_with(const Writer& write) override { write(own_.data()); }

  Provenance& provenance_;
  std::span<std::byte> nodes_;
  std::span<std::byte> own_;
  bool is_first_slot_;
};

std::shared_ptr<client::ResultArea> make_area() {
  constexpr std::uint64_t kSize = std::uint64_t{1} << 32U;
  const auto file = std::make_shared<os::Descriptor>(
      os::checked(::memfd_create("gridcast-results", MFD_CLOEXEC), "memfd_create"));
  os::checked(::ftruncate(file->get(), kSize), "cannot size shared memory");
  return std::make_shared<client::ResultArea>(file, 0, kSize);
}

}  // namespace

std::shared_ptr<client::ResultView> NodeResults::open(std::uint64_t key, std::size_t size,
                                                      engine::Slot slot, const Setup& setup) {
  if (setup.reserves_results) {
    auto& provenance = dynamic_cast<Provenance&>(*setup.memory);
    const auto reserved = [&](std::optional<engine::Slot> whose) {
      std::span<std::byte>& bytes = reserved_[{key, whose}];
      return bytes.empty() ? bytes = provenance.reserve(size) : bytes;
    };
    return std::make_shared<ReservedView>(key, provenance, reserved({}), reserved(slot), slot == 0);
  }
  std::shared_ptr<client::ResultArea> area = area_.lock();
  if (!area) area_ = area = make_area();
  return area->open(key, size, slot == 0);
}

}  // namespace gridcast::sim
