// A story whose disks are stocked directly, and can be searched directly for what is still on them.
#pragma once

#include "control/context.h"
#include "tests/recording/recorded.h"

namespace tw::sim {

class Stocked : public Recorded {
 public:
  /// A row is a result, a page of receipts or a creation's key.
  enum class Kind : std::uint8_t { kRow, kEnding, kRecording };
  using Item = std::pair<Kind, MatchId>;
  using Items = std::set<Item>;

  static constexpr recording::Position kPieces = 2;

  /// Takes the number of relays at each site.
  explicit Stocked(const std::vector<unsigned>& sites, std::uint64_t seed = 1)
      : Recorded(layout_of(sites), seed) {
    run_for(2s);
  }

  [[nodiscard]] Node count() const { return static_cast<Node>(machines.size()); }
  recording::Usage& usage(Node relay) { return machines[relay]->recording_store.usage; }

  MatchId new_match() {
    MatchId match;
    for (std::uint8_t& byte : match.bytes) byte = static_cast<std::uint8_t>(dice.next());
    return recording::marked(match, true);
  }

  [[nodiscard]] std::vector<Node> first_homes(const MatchId& match) const {
    return {node_of(homes_.of(match)[0]), node_of(homes_.of(match)[1])};
  }

  /// On the first two homes of each, unless `holders` names some relays.
  Items plant(Kind kind, std::size_t number, const std::vector<Node>& holders = {}) {
    Items items;
    while (items.size() < number) {
      const MatchId match = new_match();
      for (const Node relay : holders.empty() ? first_homes(match) : holders) put({kind, match}, relay);
      items.emplace(kind, match);
    }
    return items;
  }

  void put(const Item& item, Node relay) {
    const auto& [kind, match] = item;
    MemoryStore& disk = machines[relay]->disk;
    if (kind == Kind::kRow) disk.execute({{0, store::Put{{match, control::pack_result({match}), true}}}});
    // As that of a result which has expired.
    if (kind == Kind::kEnding) disk.execute({{0, store::LogEndings{{MatchEnding{match}}}}});
    for (recording::Position first = 0; kind == Kind::kRecording && first < kPieces; ++first)
      perform(relay, recording::Offer{0, {match, {first, first + 1}, first + 1 == kPieces}, Bytes(4000, 1)});
  }

  /// A simulated disk reports only when it is asked.
  void let_disks_report() {
    for (const auto& machine : machines) machine->ask(recording::Locate{new_match()}, [](const Reply&) {});
  }

  /// All that is intact on its disk.
  Items on_disk_of(Node relay) {
    Items items;
    MemoryStore disk = machines[relay]->disk;
    disk.set_unreadable(false);
    for (const auto& [match, copy] : disk.copies()) {
      if (!disk.is_rotten(match)) items.emplace(Kind::kRow, match);
    }
    for (EndingsPage page{.more = true}; page.more;) {
      page = std::get<EndingsPage>(disk.execute({{0, store::ReadEndings{page.end, 1000}}})[0].answer);
      for (const MatchEnding& ending : page.endings) items.emplace(Kind::kEnding, ending.match);
    }
    for (const MatchId& match : recordings_of(relay)) {
      if (is_whole_on({relay}, match)) items.emplace(Kind::kRecording, match);
    }
    return items;
  }

  /// Those of the items that the disks do not have intact between them.
  Items missing(Items items, bool running_only = false) {
    std::vector<Node> relays;
    for (Node relay = 0; relay < count(); ++relay) {
      if (running_only && !machines[relay]->is_running()) continue;
      relays.push_back(relay);
      for (const Item& item : on_disk_of(relay)) items.erase(item);
    }
    std::erase_if(items, [&](const Item& item) {
      return item.first == Kind::kRecording && is_whole_on(relays, item.second);
    });
    return items;
  }

  /// As when their file is deleted.
  void lose_recordings(Node relay) {
    machines[relay]->recording_store.wipe();
    ++usage(relay).losses;
  }

  /// That moves homes.
  void rename_site_for_the_others(Node relay) {
    auto renamed = std::make_shared<Mesh>(*file);
    renamed->sites[renamed->relays[relay].site].name += "x";
    file = std::move(renamed);
    for (const auto& machine : machines) {
      if (machine->node() != relay) machine->reload(file);
    }
  }

  /// As a salvage leaves them: whole, and numbered from 1.
  void salvage_recordings(Node relay) {
    const Items items = on_disk_of(relay);
    lose_recordings(relay);
    for (const Item& item : items) {
      if (item.first == Kind::kRecording) put(item, relay);
    }
  }

  void set_unreadable(Node relay, bool unreadable) {
    machines[relay]->disk.set_unreadable(unreadable);
    machines[relay]->recording_store.unreadable = unreadable;
  }

  /// Its exit status, or nothing if it is still draining by then.
  std::optional<int> drain(Node relay, Duration limit) {
    Machine& machine = *machines[relay];
    machine.drain();
    if (!run_until([&] { return !machine.is_running(); }, limit)) return std::nullopt;
    run_for(1ms);
    return machine.drain_debt.empty() ? 0 : 1;
  }

  std::shared_ptr<const Mesh> file = mesh;  ///< The newest.

 private:
  static Layout layout_of(const std::vector<unsigned>& sites) {
    Layout wanted = region();
    wanted.sites.resize(sites.size(), {{5, 5}});
    for (std::size_t site = 0; site < sites.size(); ++site)
      wanted.sites[site].relays = static_cast<std::uint8_t>(sites[site]);
    return wanted;
  }

  recording::Answer perform(Node relay, const recording::Task& task) {
    MemoryRecordings& store = machines[relay]->recording_store;
    const bool unreadable = std::exchange(store.unreadable, false);
    recording::Answer answer = store.execute({&task, 1}, machines[relay]->now()).answers[0];
    store.unreadable = unreadable;
    return answer;
  }

  bool is_whole_on(const std::vector<Node>& relays, const MatchId& match) {
    std::vector<recording::Span> spans;
    bool ends = false;
    for (const Node relay : relays) {
      const auto held = std::get<recording::Holdings>(perform(relay, recording::Seek{0, match}));
      spans.insert(spans.end(), held.spans.begin(), held.spans.end());
      ends = ends || held.length == kPieces;
    }
    return ends && recording::reach(spans, 0) == kPieces;
  }

  std::vector<MatchId> recordings_of(Node relay) {
    std::vector<MatchId> matches;
    for (std::uint64_t after = 0;;) {
      const auto page = std::get<recording::Listed>(perform(relay, recording::List{0, after}));
      if (page.matches.empty()) return matches;
      matches.insert(matches.end(), page.matches.begin(), page.matches.end());
      after = page.next;
    }
  }

  Homes homes_{*mesh};
};

}  // namespace tw::sim
