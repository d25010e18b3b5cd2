#include "match/fault_report.h"

#include <nlohmann/json.hpp>

#include "crypto/keys.h"

namespace tw {

std::string fault_report(const std::string& cause, const tw_tick* failed_step) {
  using Json = nlohmann::ordered_json;
  Json report{{"error", cause}};
  const auto text = [&] { return report.dump(-1, ' ', false, Json::error_handler_t::replace); };
  if (failed_step == nullptr) return text();

  report["tick"] = failed_step->number;
  report["complete"] = true;
  const auto add = [&](const char* list, Json item) {
    if (report["complete"] == false) return;
    report[list].push_back(std::move(item));
    if (text().size() < TW_OUTCOME_BYTES_MAX) return;
    report[list].erase(report[list].size() - 1);
    report["complete"] = false;
  };
  for (const char* const list : {"presence", "inputs", "commands", "orders"}) report[list] = Json::array();
  for (const tw_presence& presence : std::span(failed_step->presence, failed_step->presence_count)) {
    add("presence", {{"player", presence.player}, {"kind", presence.kind}});
  }
  for (const tw_input& input : std::span(failed_step->inputs, failed_step->input_count)) {
    add("inputs", {{"player", input.player},
                   {"seq", input.seq},
                   {"late_ticks", input.late_ticks},
                   {"hex", to_hex({input.bytes, input.size})}});
  }
  for (const tw_command& command : std::span(failed_step->commands, failed_step->command_count)) {
    add("commands", {{"player", command.player}, {"hex", to_hex({command.bytes, command.size})}});
  }
  for (const tw_order& order : std::span(failed_step->orders, failed_step->order_count)) {
    add("orders",
        {{"kind", order.kind}, {"player", order.player}, {"hex", to_hex({order.bytes, order.size})}});
  }
  return text();
}

std::optional<std::uint32_t> failed_step_of(const std::string& report) {
  const auto parsed = nlohmann::json::parse(report, nullptr, false);
  const auto tick = parsed.find("tick");
  return tick != parsed.end() && tick->is_number_unsigned() ? std::optional(tick->get<std::uint32_t>())
                                                            : std::nullopt;
}

}  // namespace tw
