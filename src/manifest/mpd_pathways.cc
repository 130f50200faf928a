#include "manifest/mpd_pathways.h"

#include <fmt/core.h>

#include <algorithm>
#include <iterator>

#include "manifest/mpd.h"
#include "manifest/mpd_elements.h"

namespace tidewave::manifest {

std::string reload_events(const Presentation& presentation) {
  const timeline::DashPeriod& period = presentation.periods.back();
  const Duration listed = period.intervals.back().end_time() - period.start.presentation_time;
  std::string text =
      "<EventStream schemeIdUri=\"urn:mpeg:dash:event:2012\" value=\"1\" timescale=\"1000\">\n";
  // The first avoids a freeze. The second gives steering all the time that there is.
  for (const Duration before : {1200ms, 400ms}) {
    fmt::format_to(std::back_inserter(text), "<Event id=\"{}\" presentationTime=\"{}\" duration=\"{}\"/>\n",
                   before / 1ms, std::max<Duration>(listed - before, 0s) / 1ms, before / 1ms);
  }
  return text + "</EventStream>\n";
}

std::string with_pathways(std::string_view mpd, const MpdPathways& session, std::string_view events) {
  const std::size_t after_root = mpd.find(">\n", mpd.find("<MPD")) + 2;
  const std::size_t in_last_period = mpd.find('\n', mpd.rfind("\n<Period ") + 1) + 1;
  const std::size_t end = mpd.rfind("</MPD>");
  std::string text(mpd.substr(0, after_root));
  const auto out = std::back_inserter(text);
  for (const MpdPathways::Pathway& one : session.pathways)
    fmt::format_to(out, "<BaseURL serviceLocation=\"{}\">{}</BaseURL>\n", one.id, xml_text(one.base_url));
  for (const MpdPathways::Pathway& one : session.pathways)
    fmt::format_to(out, "<Location serviceLocation=\"{}\">{}</Location>\n", one.id, xml_text(one.mpd_url));
  text.append(mpd.substr(after_root, in_last_period - after_root)).append(events);
  text.append(mpd.substr(in_last_period, end - in_last_period));
  fmt::format_to(out, "<ContentSteering defaultServiceLocation=\"{}\">{}</ContentSteering>\n</MPD>\n",
                 session.pathways.front().id, xml_text(session.steering_url));
  return text;
}

}  // namespace tidewave::manifest
