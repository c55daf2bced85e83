// The fields of the operator API that the console reads. Package client defines them all.

interface Coverage { oldest_timestamp?: string; staleness_ms: number; reporting_site_count: number; site_count: number }

interface Totals {
  site_count: number; reachable_count: number; leased_count: number; expired_count: number;
  capacity_wh: number; charge_wh: number; tradable_wh: number; power_w: number;
  enforced_reserve_wh: number; confirmed_reserve_wh: number; leased_reserve_wh: number; coverage: Coverage;
  min_power_w: number; max_power_w: number; free_capacity_wh: number; unknown_charge_count: number;
  undeliverable_reserve_wh?: number;
  last_contact?: { timestamp: string; staleness_ms: number };
}

interface FleetStatus extends Totals {
  rated_power_w: number;
  time: string; settings: { commitment_wh: number; standby_call_in_split: boolean };
  active_commitment_wh: number; callable_wh: number; commitment_state: string; deficit_wh: number;
  contingency: { required_wh: number; held_wh: number; met: boolean; shortfall_wh: number }; share_capacity_wh: number;
  awaits_commitment?: boolean; split: boolean; split_reason?: string;
  rebalance: { active: boolean; saved_change_count: number; total_change_count: number };
  group_count?: number; regions: (Totals & { name: string })[]; orders: Order[]; claims?: Claim[]; target_w?: number;
  stops?: Stop[]; undeliverable_commitment_wh?: number;
}

interface Stop {
  id: number; scope: string; reason: string; actor: string; saved_at: string;
  site_count: number; running_count: number; undeliverable_reserve_wh: number;
}

interface StopReport extends Stop {
  time: string; running_sites: { site_id: string; cause: string; activity: string }[];
  trades: (Claim & { effect: string })[];
}

interface LimitPowers { discharge_w?: number; charge_w?: number }

interface LimitStep extends LimitPowers { start: string; end: string }

interface Limit {
  name: string; scope: string; state: string; present: LimitPowers; excess: LimitPowers; deadline?: string;
  power_w: number; site_count: number; held_count: number; undeliverable_reserve_wh: number;
  default?: LimitPowers; unmeasured_count: number; unmeasured_since?: string;
}

interface LimitReport extends Limit {
  time: string; steps?: LimitStep[];
  held_sites: { site_id: string; cause: string; counted: LimitPowers; fallback: LimitPowers }[];
}

interface FleetSample {
  time: string; active_commitment_wh: number; enforced_reserve_wh: number; leased_reserve_wh: number;
  ordered_w?: number; delivered_w: number; unconfirmed_w: number; coverage: Coverage;
}

interface Order {
  id: number; state: string; region?: string; requested_w: number; actor: string; start: string; duration_ms?: number;
  ended_at?: string; run?: { mean_power_w: number; energy_wh: number; unobserved_ms: number; missed?: boolean; cause?: string };
  interruption?: { order_id: number; at: string };
  delivery?: {
    delivered_w: number; unconfirmed_w: number; unconfirmed_min_w: number; unconfirmed_max_w: number;
    coverage: Coverage; missed: boolean; reasons?: string[];
  };
}

interface ClusterStatus {
  node_id: number; leader_id: number; term: number; has_quorum: boolean;
  members: { id: number; api_address: string; state: string; active: boolean; match_index: number }[];
}

interface Reading { timestamp: string; staleness_ms: number; charge_wh: number; power_w: number; load_w: number; flags?: string[] }

interface Equipment {
  installed_capacity_wh?: number; installed_power_w?: number; derating_w?: number;
  faults?: { name: string; cause: string }[]; solar_w?: number; backup_hours?: number;
}

interface ChargeLevel { charge_percent: number; margin_wh: number }

interface Site {
  registered_capacity_wh: number; group?: string; next_group?: string;
  id: string; region: string; capacity_wh: number; rated_power_w: number; lease: string; setpoint_w: number;
  maker_minimum_wh: number; client_reserve_wh: number; reserve_state: string;
  granted_share_wh: number; confirmed_share_wh: number; floor_wh: number;
  reading?: Reading & Equipment & { mode: string; limit: string; level?: ChargeLevel };
  conditions?: string[]; service: string; drain_cause?: string; regular_reserve_wh: number;
  controller?: { software_version: string; certificate_expires_at: string };
}

interface ReserveRaise {
  id: number; state: string; region?: string; reserve_wh?: number; reserve_percent?: number;
  ready_by: string; until: string; site_count: number; pending_count: number;
}

type Floors = Pick<Site, "floor_wh" | "client_reserve_wh" | "maker_minimum_wh">;

interface SitePage { sites: Site[]; match_count: number; next_page_token?: string }

/** The amounts are null without readings. */
interface EarningsFigures {
  bill_without_battery: number | null; bill_with_battery: number | null; savings: number | null; revenue: number | null;
  sold_wh: number; billed_wh?: number; netted_wh?: number; uncertainty_wh?: number; estimated?: boolean;
}

interface Closure { closed_at: string; actor: string }

interface Earnings extends EarningsFigures {
  month: string; coverage: Coverage; closure?: Closure;
  sites?: (EarningsFigures & { site_id: string; region: string; tariff: string; complete: boolean })[];
}

interface Alarm {
  id?: number; name: string; severity: "critical" | "warning"; message: string; start?: string; end?: string;
  regions?: string[]; node_ids?: number[]; site_count?: number; site_ids?: string[]; subject_ids?: string[];
  acknowledgement?: { time: string; actor: string; note?: string };
  revisions?: { time: string; message: string }[];
}

interface CalendarClock { time: string; held_step_ms: number }

interface AlarmPage { alarms: Alarm[]; next_page_token?: string }

interface OwnToken { name: string; role: string; operations: string[]; time: string }

interface AuditPage {
  records: {
    time: string; actor: string; operation: string; site_id?: string; detail?: string; previous?: string;
    outcome: string; reason?: string;
  }[];
  next_page_token?: string;
}

interface StandbyCall {
  id: number; state: string; reference?: string; power_w: number; duration_ms: number;
  start: string; end: string; called_wh: number; released_wh: number; delivered_wh: number; shortfall_wh: number; unobserved_ms: number;
  metered: boolean; uncertainty_wh?: number; suspends_orders: boolean; obstacle?: string; coverage?: Coverage;
  offline_duration_ms?: number;
}

interface Refill { missing_wh: number; due_wh?: number; overrides_orders_at?: string; deadline?: string }

interface StandbyReserve {
  min_commitment_wh: number; max_commitment_wh: number; max_called_wh: number; max_undeliverable_wh?: number;
  min_enforced_wh: number; min_leased_wh: number; max_deficit_wh: number;
}

interface StandbyInterval {
  start: string; end: string; status: string; unobserved_ms: number; reserve?: StandbyReserve;
}

interface Change {
  stop?: StopReport;
  state: "saved" | "pending" | "enforced" | "partly_superseded" | "superseded" | "cancelled" | "completed";
  version: { epoch: number; index: number }; warnings?: string[];
}

interface ErrorBody { code: string; reason: string; outcome: "refused" | "unknown"; final?: boolean }

// Types of the console itself.

interface DemoFaults { cut_regions: string[]; killed_node_ids: number[] }

/** A child of an element. A string becomes a text node; false and undefined are skipped. */
type Child = Node | string | false | undefined;

/** The rows of a table: undefined while they load, and null if their request has failed. */
type Rows<Row> = Row[] | undefined | null;

/** A page has a fixed element, and updates its content on each call of render. */
interface Page { title: string; element: HTMLElement; render(): void }

/** A response that has the center's calendar time. */
type Clock = { value: { time: string }; getElapsedMs(): number };

/** The argument of a page's constructor. signal aborts when the user leaves the page. */
interface PageContext {
  clock: Clock;
  /** It has no value unless get-fleet-status is permitted. */
  fleet: import("./assets/api.js").Resource<FleetStatus> & { value: FleetStatus };
  alarms: import("./assets/api.js").Resource<{ alarms: Alarm[]; coverage: Coverage }>;
  cluster: import("./assets/api.js").Resource<ClusterStatus>;
  signal: AbortSignal;
  query: URLSearchParams;
}

interface ScheduleInterval { start: string; end: string; power_w: number }

interface Schedule {
  id: number; state: string; reference: string; region?: string; price_per_mwh?: number; actor: string;
  version: Change["version"]; start?: string; end?: string; discharge_wh: number; charge_wh: number;
  risk?: { at: string; shortfall_w: number; withheld_for_call_id?: number };
  intervals?: ScheduleInterval[]; offline_duration_ms?: number;
  displaced_wh?: number; displacements?: { kind: string; id: number }[];
  withdrawn?: { start: string; end: string; discharge_wh: number; charge_wh: number };
}

interface AwardInterval { start: string; end: string; up_w?: number; down_w?: number; price_per_mwh?: number }

interface AwardRow extends AwardInterval {
  status: string; observed_ms: number; unobserved_ms: number; available_up_w: number; available_down_w: number;
  precision?: number; precision_low?: number; precision_high?: number; mileage_w: number; payment?: number;
}

interface AwardBase { start: string; end: string; power_w: number; restoration_w: number }

interface Award {
  id: number; name: string; state: string; scope?: string; duration_ms: number; total: AwardRow;
  risk?: { at: string; missing_up_w: number; missing_down_w: number; call_id?: number };
  rows?: AwardRow[]; bases?: AwardBase[];
}

interface Signal {
  award?: string;
  region?: string; power_w: number; actor: string; started_at: string; saved_at: string; expires_at: string;
}

interface Claim {
  kind: string; id?: number; region?: string; start?: string; end?: string; power_w?: number; energy_wh?: number;
  up_w?: number; down_w?: number;
}

interface FirmPower { power_w: number; peak_safe_power_w: number; cost: number; limit: string; binding?: Claim }

interface CapabilityPeriod { start: string; up: FirmPower; down: FirmPower }

interface Capability {
  time: string; margin_percent: number; coverage: Coverage; block: CapabilityPeriod; intervals: CapabilityPeriod[];
  longest_duration_ms?: number;
}

interface Position {
  time: string; coverage: Coverage; claims: Claim[];
  intervals: (CapabilityPeriod & {
    called_w: number; scheduled_w: number; ordered_w: number; displaced_w: number; raise_ids?: number[];
    awarded_up_w?: number; awarded_down_w?: number;
  })[];
}

interface SitePlan {
  planned_at: string;
  intervals: {
    start: string; load_w: number; power_w: number; charge_wh: number; min_charge_wh?: number; sold?: boolean;
    demand_limit_w?: number;
  }[];
}

interface MeteredEnergy { metered_wh: number; metered_low_wh?: number; metered_high_wh?: number }

interface SettlementRow extends MeteredEnergy {
  trade: string; reference?: string; region?: string; start: string; end: string; status: string;
  requested_wh: number; displaced_wh: number; revenue: number;
  lacks_price: boolean; missing_site_count: number; uncertainty_wh?: number;
}

interface SettlementReport {
  metered_until: string; requested_wh: number; metered_wh: number; revenue: number; rows: SettlementRow[];
  sites?: (MeteredEnergy & { site_id: string; region: string; battery_wh: number; status: string })[];
  closure?: Closure;
}
