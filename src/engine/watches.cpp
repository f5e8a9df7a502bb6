#include "engine/watches.hpp"

namespace gridcast::engine {
namespace {

void erase_all_of(auto& members, CommunicatorId id) {
  members.erase(members.lower_bound({id, 0}),
                members.upper_bound({id, std::numeric_limits<Slot>::max()}));
}

}  // namespace

std::optional<Envelope> Watches::add(Slot slot, const Envelope& question) {
  const Member member{question.communicator, slot};
  Envelope answer{.kind = Envelope::Kind::last,
                  .communicator = question.communicator,
                  .life = question.life,
                  .from = question.to,
                  .to = question.from,
                  .saves = question.saves};
  if (given_up_.contains(member) || dropped_.contains(member)) return answer;
  Envelope& kept = answers_[member][answer.to];
  if (kept.life == answer.life) answer.saves = std::max(answer.saves, kept.saves);
  kept = std::move(answer);
  return std::nullopt;
}

std::vector<Envelope> Watches::give_up(CommunicatorId id, Slot slot, bool until_restore) {
  (until_restore ? dropped_ : given_up_).emplace(id, slot);
  std::vector<Envelope> answers;
  if (auto due = answers_.extract({id, slot})) {
    for (auto& [rank, answer] : due.mapped()) answers.push_back(std::move(answer));
  }
  return answers;
}

void Watches::on_restore(Slot slot) {
  std::erase_if(dropped_, [&](const Member& member) { return member.second == slot; });
}

void Watches::on_new_life(CommunicatorId id) { erase_all_of(answers_, id); }

void Watches::forget(CommunicatorId id) {
  erase_all_of(answers_, id);
  erase_all_of(given_up_, id);
  erase_all_of(dropped_, id);
}

}  // namespace gridcast::engine
