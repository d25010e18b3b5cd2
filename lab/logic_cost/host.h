// One shard, and a stopwatch round the calls into it.
#pragma once

#include "game/direct_host.h"
#include "lab/logic_cost/player.h"
#include "net/clock.h"
#include "shard/shard.h"

namespace tw::lab::logic_cost {

/// Counts the batches of jobs, each of which would be a trip to a relay's child process and back.
class CountingGameHost final : public DirectHost {
 public:
  CountingGameHost()
      : DirectHost([this] {
          worked_ = true;
          return Instant{};
        }) {}

  void run() override {
    DirectHost::run();
    trips += std::exchange(worked_, false) ? 1 : 0;
  }

  std::uint64_t trips = 0;

 private:
  bool worked_ = false;
};

class Host final : public ShardHost {
 public:
  Host(Network& network, std::size_t endpoint, const std::shared_ptr<const Mesh>& mesh, const GameList& games)
      : network_(network),
        endpoint_(endpoint),
        trunk_(kTrunk, endpoint, network.now),
        shard({.seed = derive({}, "shard", endpoint)},
              std::make_shared<MeshView>(mesh, mesh->relays[endpoint].id), games, *this) {}

  ByteSpan datagram(const Address& to, std::size_t size, Instant /*not_after*/) override {
    const std::size_t offset =
        sent_.empty()
            ? 0
            : static_cast<std::size_t>(sent_.back().second.data() - out_.data()) + sent_.back().second.size();
    return sent_.emplace_back(endpoint_of(to), ByteSpan{out_}.subspan(offset, size)).second;
  }
  Instant now() override { return network_.now; }
  GameHost& game_host() override { return game_child; }
  void flush() override { sends += std::exchange(flushed_, sent_.size()) < sent_.size() ? 1 : 0; }
  void report(Report report) override {
    if (const auto* const load = std::get_if<report::Load>(&report)) counters = load->counters;
  }

  void run(std::deque<Player>& players) {
    if (network_.now < wake_) return;
    // As a port would leave them: side by side, and just written.
    std::size_t offset = 0;
    batch_.clear();
    for (const Packet& packet : inbox) {
      std::ranges::copy(packet.bytes, &in_[offset]);
      batch_.push_back(
          {ByteSpan{in_}.subspan(offset, packet.bytes.size()), address_of(packet.from), packet.arrival});
      offset += packet.bytes.size();
    }
    inbox.clear();

    const Duration start = net::thread_cpu_time();
    for (std::size_t at = 0; at < batch_.size(); at += kBatch)
      shard.receive(std::span(batch_).subspan(at, std::min(kBatch, batch_.size() - at)));
    do {
      wake_ = shard.run(network_.now, 2ms);
    } while (wake_ <= network_.now);
    spent += net::thread_cpu_time() - start;

    for (const auto& [to, bytes] : sent_) {
      trunk_datagrams += to < kRelays ? 1 : 0;
      network_.send(to < kRelays ? trunk_ : players[to - kRelays].down,
                    {endpoint_, to, {bytes.begin(), bytes.end()}});
    }
    flush();
    ++turns;
    datagrams_out += sent_.size();
    sent_.clear();
    flushed_ = 0;
  }

 private:
  static constexpr std::size_t kBatch = 64;

  static inline const Link kTrunk{.delay = 4ms, .jitter = 1ms, .loss_pct = 0.05};

  Network& network_;
  std::size_t endpoint_;
  Shaper trunk_;
  Instant wake_ = kLongAgo;
  Bytes in_ = Bytes(64 << 20);
  Bytes out_ = Bytes(64 << 20);
  std::vector<Received> batch_;
  std::vector<std::pair<std::size_t, ByteSpan>> sent_;
  std::size_t flushed_ = 0;

 public:
  std::vector<Packet> inbox;
  Duration spent{};
  std::uint64_t trunk_datagrams = 0;
  std::uint64_t datagrams_out = 0;
  std::uint64_t sends = 0;  ///< Batches of those, each a system call.
  std::uint64_t turns = 0;  ///< Each follows a sleep.
  CountingGameHost game_child;
  ShardCounters counters;
  Shard shard;
};

}  // namespace tw::lab::logic_cost
