// usage: similar_calls SEED CALLS
//
// Makes correct calls, each a small change of a recent one, so that whatever the library has kept
// from that one is nearly right. It checks every value, and prints WRONG or how many it checked.
#include <algorithm>
#include <array>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <numeric>
#include <random>
#include <string>
#include <vector>

namespace {

using gridcast::Collective;
using gridcast::Communicator;
using gridcast::Op;
using Values = std::vector<std::int64_t>;

constexpr std::int64_t kUnwritten = -1;
constexpr std::array kCollectives = {
    Collective::broadcast, Collective::scatter,   Collective::gather,         Collective::allgather,
    Collective::reduce,    Collective::allreduce, Collective::reduce_scatter, Collective::alltoall,
    Collective::alltoallv, Collective::exchange};

// All ranks draw the same.
struct Form {
  Collective collective = Collective::scatter;
  std::vector<std::size_t> counts;  // By rank. A call with one length takes the first.
  int root = 0;
  Op op = Op::sum;
  bool is_narrow = false;
  bool is_in_batch = false;
  bool is_named = false;
};

// One rank's part in a call.
struct Part {
  Values input;
  Values due;
  std::vector<std::size_t> counts;
  std::vector<std::size_t> receive_counts;
  gridcast::Pattern pattern;
};

class Oracle {
 public:
  Oracle(const Form& form, int number, int rank) : form_(form), number_(number), rank_(rank) {}

  Part part() const {
    const std::size_t first = form_.counts.front();
    const std::size_t own = form_.counts.at(rank_);
    const std::size_t all = offset(size());
    const bool is_root = rank_ == form_.root;
    switch (form_.collective) {
      case Collective::broadcast:
        return {input(rank_, 0, is_root ? first : 0), input(form_.root, 0, is_root ? 0 : first)};
      case Collective::scatter:
        return {input(rank_, 0, is_root ? all : 0), input(form_.root, offset(rank_), own),
                form_.counts};
      case Collective::gather:
        return {input(rank_, 0, own), is_root ? gathered() : Values(), form_.counts};
      case Collective::allgather:
        return {input(rank_, 0, own), gathered(), form_.counts};
      case Collective::reduce:
        return {input(rank_, 0, first), combined(0, is_root ? first : 0)};
      case Collective::allreduce:
        return {input(rank_, 0, first), combined(0, first)};
      case Collective::reduce_scatter:
        return {input(rank_, 0, all), combined(offset(rank_), own), form_.counts};
      default:
        return traded();
    }
  }

 private:
  int size() const { return static_cast<int>(form_.counts.size()); }

  std::size_t offset(int rank) const {
    return std::reduce(form_.counts.begin(), form_.counts.begin() + rank);
  }

  Values input(int rank, std::size_t from, std::size_t count) const {
    Values values(count);
    for (std::size_t at = 0; at < count; ++at)
      values[at] = (std::int64_t(from + at + 1) * (2 * rank + 7919) + number_) % 1000003;
    return values;
  }

  static void append(Values& values, const Values& more) {
    values.insert(values.end(), more.begin(), more.end());
  }

  Values gathered() const {
    Values all;
    for (int rank = 0; rank < size(); ++rank) append(all, input(rank, 0, form_.counts[rank]));
    return all;
  }

  Values combined(std::size_t from, std::size_t count) const {
    Values total(count);
    for (int rank = 0; rank < size(); ++rank) {
      std::ranges::transform(total, input(rank, from, count), total.begin(), [&](auto a, auto b) {
        return form_.op == Op::sum ? a + b : std::max(a, b);
      });
    }
    return total;
  }

  std::size_t message(int from, int to) const {
    const bool is_even = form_.collective == Collective::alltoall;
    return form_.counts[is_even ? 0 : (from + 2 * to + form_.root) % size()];
  }

  Part traded() const {
    Part part;
    std::size_t sent = 0;
    for (int peer = 0; peer < size(); ++peer) {
      std::size_t from = 0;
      for (int lower = 0; lower < rank_; ++lower) from += message(peer, lower);
      append(part.due, input(peer, from, message(peer, rank_)));
      sent += message(rank_, peer);
      part.pattern.sends.push_back({peer, message(rank_, peer)});
      part.pattern.receives.push_back({peer, message(peer, rank_)});
      if (form_.is_named) part.pattern.name += std::to_string(message(peer, 0)) + ' ';
      if (form_.collective != Collective::alltoallv) continue;
      part.counts.push_back(message(rank_, peer));
      part.receive_counts.push_back(message(peer, rank_));
    }
    part.input = input(rank_, 0, sent);
    return part;
  }

  const Form& form_;
  int number_;
  int rank_;
};

// Says what is wrong, if anything.
template <class Element>
std::string make_call(Communicator& communicator, const Form& form, const Part& part) {
  const std::vector<Element> input(part.input.begin(), part.input.end());
  std::vector<Element> output(part.due.size(), kUnwritten);
  gridcast::Call call =
      form.collective == Collective::exchange
          ? Communicator::typed(part.pattern, input, output)
          : Communicator::typed(form.collective, input, output, form.root, part.counts, form.op);
  call.receive_counts = part.receive_counts;
  const gridcast::Outcome outcome =
      form.is_in_batch ? communicator.batch([&] { static_cast<void>(communicator.run(call)); })
                       : communicator.run(call);
  if (!outcome) return outcome.message();
  return std::ranges::equal(output, part.due) ? "" : "a success has other values";
}

class Walk {
 public:
  Walk(unsigned seed, int ranks) : random_(seed), recent_(4, Form{}) {
    for (Form& form : recent_) form.counts = fresh_counts(ranks);
  }

  const Form& next() {
    Form& form = recent_[below(recent_.size())];
    if (below(2) == 0) form.is_in_batch = !form.is_in_batch;
    change(form);
    return form;
  }

 private:
  std::size_t below(std::size_t limit) { return random_() % limit; }

  std::vector<std::size_t> fresh_counts(std::size_t ranks) {
    const std::size_t limit = std::array{3, 40, 3000}.at(below(3));
    std::vector<std::size_t> counts(ranks);
    for (std::size_t& count : counts) count = below(limit);
    return counts;
  }

  void change(Form& form) {
    std::vector<std::size_t>& counts = form.counts;
    switch (below(12)) {
      case 0:
        form.collective = kCollectives.at(below(kCollectives.size()));
        break;
      case 1:
        form.root = static_cast<int>(below(counts.size()));
        break;
      case 2:
        form.op = form.op == Op::sum ? Op::max : Op::sum;
        break;
      case 3:
        form.is_narrow = !form.is_narrow;
        break;
      case 4:
        form.is_named = !form.is_named;
        break;
      case 5:
        std::ranges::rotate(counts, counts.begin() + 1);
        break;
      case 6:
        counts[below(counts.size())] ^= 1U;
        break;
      case 7:
        counts = fresh_counts(counts.size());
        break;
      case 8:
        for (std::size_t& count : counts) ++count;
        break;
      default:
        const std::size_t bits = (2U << below(3)) - 1;
        for (std::size_t& count : counts) count ^= bits;
    }
  }

  std::mt19937 random_;
  std::vector<Form> recent_;
};

}  // namespace

int main(int count, char** words) {
  if (count != 3) return 2;
  const auto seed = static_cast<unsigned>(std::stoi(words[1]));
  const int calls = std::stoi(words[2]);
  Communicator world = gridcast::join();
  const std::array splits = {world.split_rows(), world.split("pairs", world.rank() / 2)};
  std::vector communicators = {world};
  for (const gridcast::Split& split : splits) {
    if (!split.communicator) return 1;
    communicators.push_back(*split.communicator);
  }
  int checked = 0;
  for (Communicator& communicator : communicators) {
    Walk walk(seed + checked, communicator.size());
    for (int call = 0; call < calls; ++call, ++checked) {
      const Form& form = walk.next();
      const Part part = Oracle(form, checked, communicator.rank()).part();
      const std::string wrong = form.is_narrow ? make_call<std::int32_t>(communicator, form, part)
                                               : make_call<std::int64_t>(communicator, form, part);
      if (wrong.empty()) continue;
      std::cout << "WRONG: call " << call << " (" << name(form.collective) << ") on "
                << communicator.name() << ": " << wrong << '\n';
      gridcast::abort();
    }
  }
  std::cout << "checked " << checked << " calls\n";
}
