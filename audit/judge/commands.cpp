// Players' commands: once each, and in order.
#include <algorithm>

#include "audit/judge/case.h"

namespace audit {
namespace {

using Identity = std::tuple<uint8_t, uint32_t, uint32_t>;  // The player, the number and the bytes' hash.

void check_told(Case& c, const Connection& connection, const std::map<Identity, uint32_t>& ticks) {
  const auto& verdicts = connection.command_verdicts;
  c.require("commands-are-answered",
            closed_as_saved(connection) ? verdicts.size() == connection.commands.size()
                                        : verdicts.size() <= connection.commands.size(),
            [&] {
              return fmt::format("player {} got {} verdicts for {} commands", connection.player,
                                 verdicts.size(), connection.commands.size());
            });
  for (size_t i = 0; i < std::min(verdicts.size(), connection.commands.size()); ++i) {
    const Command& command = connection.commands[i];
    if (!c.has_settled(verdicts[i].tick)) continue;
    const auto found = ticks.find({connection.player, command.number, command.bytes_hash});
    const uint32_t tick = found == ticks.end() ? 0 : found->second;
    c.require("command-verdict-is-true", verdicts[i].number == command.number && verdicts[i].tick == tick,
              [&] {
                return fmt::format(
                    "player {} command {} has tick {} in the history; it was told of number {} at tick {}",
                    connection.player, command.number, tick, verdicts[i].number, verdicts[i].tick);
              });
  }
}

}  // namespace

void check_commands(Case& c) {
  std::set<Identity> sent;
  for (const Connection& connection : c.match.connections) {
    for (const Command& command : connection.commands)
      sent.emplace(connection.player, command.number, command.bytes_hash);
  }
  std::vector<Mark> marks = c.marks_since(c.newest.node, 0);
  std::ranges::reverse(marks);
  std::map<Identity, uint32_t> ticks;
  std::map<uint8_t, uint32_t> next_numbers;
  for (const Mark& mark : marks) {
    if (mark.kind != kCommandMark) continue;
    const Identity identity = {mark.player, mark.seq, mark.bytes_hash};
    const uint32_t due = std::exchange(next_numbers[mark.player], mark.seq + 1);
    c.require("commands-once-in-order", mark.seq == due && sent.contains(identity), [&] {
      return fmt::format("player {} command {} is at tick {}, where {} was due", mark.player, mark.seq,
                         mark.tick, due);
    });
    ticks[identity] = mark.tick;
  }
  for (const Connection& connection : c.match.connections) check_told(c, connection, ticks);
}

}  // namespace audit
