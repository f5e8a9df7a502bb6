#include "checkpoint/checkpoint_store.hpp"

namespace gridcast::checkpoint {
namespace {

RankTable ranks_in(const engine::NewEra& era, const RankTable& homes) {
  return {homes.shape(), homes.per_node(), Holders(homes.holders().spares(), era.moves)};
}

}  // namespace

void Images::make_room_for(std::vector<PeerCount> images, ImageMemory& memory) {
  list_.clear();
  size_ = 0;
  std::size_t size = 0;
  for (const PeerCount& image : images) size += image.count;
  // Dropping a reference, unlike counting them, orders this after the disk thread's last read.
  const bool is_shared = std::shared_ptr(bytes_).use_count() > 2;
  if (is_shared || room_ < size || room_ / 2 > size) {
    *this = {};
    bytes_ = memory.allocate(size);
    room_ = size;
  }
  list_ = std::move(images);
  size_ = size;
}

std::span<std::byte> Images::of(Rank rank) const {
  std::size_t offset = 0;
  for (const auto& [owner, size] : list_) {
    if (owner == rank) return bytes().subspan(offset, size);
    offset += size;
  }
  return {};
}

Images Images::split_off_after(std::size_t count) {
  Images rest;
  if (count == list_.size()) return rest;
  rest.list_.assign(list_.begin() + static_cast<std::ptrdiff_t>(count), list_.end());
  for (const PeerCount& image : rest.list_) rest.size_ += image.count;
  list_.resize(count);
  size_ -= rest.size_;
  rest.bytes_ = std::shared_ptr<std::byte[]>(bytes_, bytes_.get() + size_);
  return rest;
}

std::span<std::byte> CheckpointShare::image_of(Rank rank) const {
  for (const Images* images : {&own, &copies, &seconds, &escrow}) {
    if (const std::span<std::byte> image = images->of(rank); !image.empty()) return image;
  }
  return {};
}

void CheckpointStore::catch_up(int incarnation) {
  if (const std::shared_ptr<PendingCall> request = std::exchange(request_, {}).lock())
    request->session->await(*request, std::nullopt, Session::Asker::library);
  take_stock(incarnation);
}

void CheckpointStore::take_stock(int incarnation) {
  if (is_draft_confirmed_.exchange(false)) {
    std::swap(confirmed, draft);
    confirm_names();
    draft.escrow = draft.seconds = {};
    if (era_of_request) follow_map_of_request(*era_of_request);
  }
  era_of_request.reset();
  if (incarnation <= incarnation_) return;
  incarnation_ = incarnation;
  has_forgotten_one_ = has_forgotten_one_ || !confirmed.own.list().empty();
  confirmed = {};
  sizes.clear();
  disk.forget();
  unsent = {};
  timer = SaveTimer(settings.timing);
  keepers_.reset();
}

// The others do the same, so a rank that lacks the memory dies.
void CheckpointStore::follow_map_of_request(const engine::NewEra& era) noexcept {
  const base::Bytes agreed = agreed_damage(era);
  if (agreed.empty() && saved_under_.dead == era.dead && saved_under_.cuts == era.cuts) return;
  if (base::Bytes damage = base::encode(saved_under_); damage != agreed)
    choose_partners_by(std::move(damage), era);
}

bool CheckpointStore::has_open_request() const {
  const std::shared_ptr<PendingCall> request = request_.lock();
  return request && !request->session->await(*request, Duration(), Session::Asker::library);
}

// Each piece costs a commit, which only a long image is worth. A stand-in holds a state more, so it
// needs the room most. The disk's thread may be reading the image that the pieces would replace.
std::uint32_t CheckpointStore::pieces_wanted(std::size_t size, bool is_packed) const {
  constexpr std::size_t kLongImage = 32 << 20;
  constexpr std::size_t kPiece = 16 << 20;
  constexpr std::size_t kFew = 4;
  constexpr std::size_t kMany = 16;
  if (settings.uses_disks()) return 1;
  const bool is_long = size >= kLongImage && !is_packed;
  if (!confirmed.escrow.list().empty()) return is_long ? kMany : kFew;
  return is_long ? std::clamp(size / kPiece + 1, kFew, kMany) : 1;
}

void CheckpointStore::warm_draft() try {
  if (!memory.has_real_bytes()) return;
  for (const auto images : {&CheckpointShare::own, &CheckpointShare::copies}) {
    std::vector<PeerCount> list = (confirmed.*images).list();
    if (images == &CheckpointShare::own && !list.empty()) {
      const std::uint32_t pieces = pieces_wanted(list[0].count, false);
      list[0].count = (list[0].count + pieces - 1) / pieces;
    }
    (draft.*images).make_room_for(std::move(list), memory);
    std::ranges::fill((draft.*images).bytes(), std::byte{});
  }
} catch (const std::bad_alloc&) {
  draft = {};  // The next save tries again, and is refused if it must be.
}

FailureDomains CheckpointStore::domains(const engine::NewEra& era) const {
  FailureDomains domains{Placement(era.machines)};
  domains.racks = settings.racks;
  domains.planned = Placement(era.planned_machines);
  const base::Bytes agreed = agreed_damage(era);
  GridDamage damage =
      agreed.empty() ? GridDamage{era.dead, era.cuts} : base::decode<GridDamage>(agreed).value();
  domains.dead = std::move(damage.dead);
  domains.cuts = std::move(damage.cuts);
  domains.has_disks = settings.uses_disks();
  domains.may_keep_needed_nodes = settings.near_partners;
  return domains;
}

const Keepers& CheckpointStore::keepers(const engine::NewEra& era, const RankTable& homes) {
  if (!keepers_ || partners_era_ != era.version()) {
    const FailureDomains present = domains(era);
    harmless_damage_ = {present.dead, present.cuts};
    keepers_ = choices_->keepers(ranks_in(era, homes), present, era.ports);
    partners_era_ = era.version();
  }
  return *keepers_;
}

bool CheckpointStore::would_change_partners(const GridDamage& damage, const engine::NewEra& era,
                                            const RankTable& homes) {
  const Keepers& present = keepers(era, homes);
  if (damage == harmless_damage_) return false;
  FailureDomains changed = domains(era);
  changed.dead = damage.dead;
  changed.cuts = damage.cuts;
  if (*choices_->keepers(ranks_in(era, homes), changed, era.ports) != present) return true;
  harmless_damage_ = GridDamage(damage);
  return false;
}

void CheckpointStore::choose_partners_by(base::Bytes damage, const engine::NewEra& era) noexcept {
  agreed_damage_ = std::move(damage);
  damage_era_ = era.version();
  keepers_.reset();
}

}  // namespace gridcast::checkpoint
