// Reads and writes times in a named zone. Times are seconds since 1970.

export const LOCAL_ZONE = Intl.DateTimeFormat().resolvedOptions().timeZone;
export const ZONES = [...new Set([LOCAL_ZONE, "UTC", ...Intl.supportedValuesOf("timeZone")])];

const UNITS = { s: 1, m: 60, h: 3600, d: 86400, w: 604800, y: 31536000 };

/** Such as "2027-01-06 14:30:00", which is how Swedish writes it. */
export const formatTime = (seconds, timeZone) => new Date(seconds * 1000).toLocaleString("sv", { timeZone });

const asUtc = (wall) => Date.parse(`${wall.replace(" ", "T")}Z`) / 1000;

/** Takes "now", "now-90m", seconds since 1970, or a date with an optional time and offset. */
export function parseTime(text, zone, now) {
  const relative = /^now(?:\s*([+-])\s*(\d+(?:\.\d+)?)\s*([smhdwy]))?$/i.exec(text);
  if (relative) {
    const [, sign, amount, unit] = relative;
    return sign ? now + Number(sign + amount) * UNITS[unit.toLowerCase()] : now;
  }
  if (/^\d{9,11}(\.\d+)?$/.test(text)) {
    return Number(text);
  }
  const [, day, clock = "00:00", offset] = /^(\d{4}-\d\d-\d\d)(?:[ T](\d\d:\d\d(?::\d\d(?:\.\d+)?)?)\s*(Z|[+-]\d\d:\d\d)?)?$/.exec(text) ?? [];
  const wall = asUtc(`${day} ${clock}`);
  // A browser takes 30 February for 2 March.
  if (Number.isNaN(wall) || !formatTime(asUtc(`${day} 00:00`), "UTC").startsWith(day)) {
    throw new Error(`"${text}" is not a time. Write it like now-2h, 2027-01-06 14:30 or 2027-01-06T14:30Z.`);
  }
  if (offset) {
    return Date.parse(`${day}T${clock}${offset}`) / 1000;
  }
  // The zone's offset at a first guess may differ from that at the answer, when clocks change.
  const offsetAt = (time) => asUtc(formatTime(time, zone)) - Math.floor(time);
  return wall - offsetAt(wall - offsetAt(wall));
}
