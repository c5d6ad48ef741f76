"""A type as data, by which the cluster checks what Redis clients and imports write. The library's `ValueType` reads it.

Whatever fits a description must be readable by the type. So a part with rules that it cannot state is "checked".
"""

import enum
from collections.abc import Callable, Iterable, Mapping
from types import SimpleNamespace
from typing import Any

import msgspec
from msgspec import inspect

from ._models import is_model

_UNKNOWN = {"checked": "any"}
_SCALARS = {
    inspect.AnyType: "any",
    inspect.NoneType: "null",
    inspect.BoolType: "bool",
    inspect.FloatType: "float",
    inspect.StrType: "text",
    inspect.BytesType: "bytes",
    inspect.ByteArrayType: "bytes",
    inspect.DateType: "date",
    inspect.UUIDType: "uuid",
    inspect.DecimalType: "decimal",
    inspect.TimeType: {"checked": "text"},
    inspect.TimeDeltaType: {"checked": "duration"},
}
_BOUNDS = "ge", "gt", "le", "lt"
_OTHER_RULES = "multiple_of", "min_length", "max_length", "pattern"
# The same, by their names in Pydantic's schemas.
_PYDANTICS_SCALARS = {
    **{name: name for name in ("any", "bool", "float", "bytes", "date", "uuid", "decimal")},
    "none": "null",
    "str": "text",
    "time": _SCALARS[inspect.TimeType],
    "timedelta": _SCALARS[inspect.TimeDeltaType],
}
# What a part of such a schema may say, if it is not to be checked. Each is described, or changes no value.
_HARMLESS = {"type", "ref", "metadata", "schema", "cls", "config", "fields", "frozen", "computed_fields"}
_HARMLESS |= {
    "items_schema",
    "keys_schema",
    "values_schema",
    "variadic_item_index",
    "choices",
    "discriminator",
}
_HARMLESS |= {"members", "sub_type", "expected", "tz_constraint", "microseconds_precision", "root_model"}
_HARMLESS |= {
    "default",
    "default_factory",
    "default_factory_takes_data",
    "required",
    "total",
    "generic_origin",
}
_HARMLESS |= {
    "name",
    "model_name",
    "dataclass_name",
    "cls_name",
    "slots",
    "kw_only",
    "init",
    "extra_behavior",
}
_HARMLESS |= {"validation_alias", "serialization_alias", "from_attributes", "title", "extra_fields_behavior"}
_HARMLESS |= {"populate_by_name", "validate_by_name", "validate_by_alias", "serialize_by_alias"}
# How each is stored. Of two in a union that are stored alike, Pydantic may take the one that did not write it.
_PYDANTICS_KINDS = {
    **dict.fromkeys(("str", "bytes", "enum", "date", "datetime", "uuid", "time", "timedelta"), "text"),
    **dict.fromkeys(("list", "set", "frozenset", "tuple", "named-tuple"), "list"),
    **dict.fromkeys(("dict", "model", "dataclass", "typed-dict"), "map"),
    **{name: name for name in ("none", "bool", "int", "float", "literal")},
}
_MOST_PARTS, _DEEPEST = 500, 16


def describe(kind: Any, *, is_key: bool = False) -> Any:
    try:
        return _Describer(is_key).of(inspect.type_info(kind), ())
    except (TypeError, NameError):
        # It names a class that is not defined yet, or one that no value could be stored as.
        return _UNKNOWN


class _Describer:
    def __init__(self, is_key: bool) -> None:
        self._is_key, self._parts = is_key, 0

    def of(self, kind: inspect.Type, outer: tuple[object, ...]) -> Any:
        """`outer` has the classes that it lies within."""
        self._parts += 1
        cls = getattr(kind, "cls", None)
        if self._parts > _MOST_PARTS or len(outer) > _DEEPEST or (cls is not None and cls in outer):
            return _UNKNOWN
        described = self._unconstrained(kind, (*outer, cls))
        rules = _OTHER_RULES if isinstance(kind, inspect.IntType) else (*_OTHER_RULES, *_BOUNDS)
        return _checked_if(any(getattr(kind, rule, None) is not None for rule in rules), described)

    def _unconstrained(self, kind: inspect.Type, outer: tuple[object, ...]) -> Any:
        match kind:
            case inspect.Metadata():
                return self.of(kind.type, outer)
            case inspect.IntType():
                return _integer(kind)
            case inspect.DateTimeType():
                return self._time(kind.tz)
            case inspect.EnumType():
                return _checked_if(issubclass(kind.cls, enum.Flag), _one_of(it.value for it in kind.cls))
            case inspect.LiteralType():
                return _one_of(kind.values)
            case inspect.UnionType():
                # A float would take an integer too.
                types = sorted(kind.types, key=lambda it: isinstance(it, inspect.FloatType))
                return {"either": [self.of(it, outer) for it in types]}
            case inspect.SetType() | inspect.FrozenSetType():
                return {"set": self.of(kind.item_type, outer)}
            case inspect.CollectionType():
                return {"list": self.of(kind.item_type, outer)}
            case inspect.TupleType():
                return {"tuple": [self.of(it, outer) for it in kind.item_types]}
            case inspect.NamedTupleType():
                return {"tuple": [self.of(it.type, outer) for it in kind.fields]}
            case inspect.DictType():
                return {"map": [self.of(kind.key_type, outer), self.of(kind.value_type, outer)]}
            case inspect.StructType() if kind.array_like:
                return _UNKNOWN
            case inspect.StructType() | inspect.DataclassType() | inspect.TypedDictType():
                return self._record(kind, outer)
            case inspect.CustomType() if is_model(kind.cls):
                return _ModelDescriber(self._time).of_model(kind.cls)
        return _SCALARS.get(type(kind), _UNKNOWN)

    def _time(self, has_zone: bool | None) -> Any:
        digits = [6] if self._is_key else [0, 6]
        return {"time": {"digits": digits, "has_zone": has_zone, "in_utc": self._is_key}}

    def _record(
        self,
        kind: inspect.StructType | inspect.DataclassType | inspect.TypedDictType,
        outer: tuple[object, ...],
    ) -> Any:
        fields = []
        for it in kind.fields:
            # A factory may give another default at each read.
            is_needed = it.required or it.default_factory is not msgspec.NODEFAULT
            fields.append(_field(it.encode_name, self.of(it.type, outer), is_needed, it.default))
        has_code = any(hasattr(kind.cls, it) for it in ("__post_init__", "__attrs_attrs__"))
        if isinstance(kind, inspect.StructType):
            has_code |= kind.cls.__struct_config__.omit_defaults
            if kind.tag_field is not None:
                fields.insert(0, _field(kind.tag_field, _one_of([kind.tag]), True, None))
        return _checked_if(has_code or hasattr(kind.cls, "__pydantic_validator__"), {"record": fields})


class _ModelDescriber:
    """Goes by the schema with which Pydantic validates, since that has every rule, however it was declared."""

    def __init__(self, time: Callable[[bool | None], Any]) -> None:
        self._time, self._parts = time, 0
        self._definitions: dict[str, Any] = {}

    def of_model(self, model: Any) -> Any:
        # It may name a class that was defined after it.
        model.model_rebuild(raise_errors=False, _parent_namespace_depth=0)
        return self._of(model.__pydantic_core_schema__, ()) if model.__pydantic_complete__ else _UNKNOWN

    def _of(self, schema: Any, outer: tuple[object, ...]) -> Any:
        """`outer` has the schemas that it lies within."""
        schema = self._resolved(schema)
        self._parts += 1
        if self._parts > _MOST_PARTS or len(outer) > 3 * _DEEPEST or any(it is schema for it in outer):
            return _UNKNOWN
        said = {**schema, **schema.get("config", {})}
        rules = {name for name, it in said.items() if it is not None and it is not False} - _HARMLESS
        rules -= {"int": {*_BOUNDS}, "call": {"function", "arguments_schema"}}.get(schema["type"], set())
        rules |= {name for name in ("allow_inf_nan", "init") if said.get(name) is False}
        return _checked_if(bool(rules), self._unconstrained(schema, (*outer, schema)))

    def _resolved(self, schema: Any) -> Any:
        if schema["type"] == "definitions":
            self._definitions |= {it["ref"]: it for it in schema["definitions"]}
            return self._resolved(schema["schema"])
        if schema["type"] == "definition-ref":
            found = self._resolved(self._definitions[schema["schema_ref"]])
            return {**found, "serialization": True} if "serialization" in schema else found
        # A `Sequence` is a list, with code that is Pydantic's own.
        serializer = schema.get("serialization", {}).get("function")
        if getattr(serializer, "__name__", "") == "serialize_sequence_via_list":
            return schema.get("json_schema", schema)
        return schema

    def _unconstrained(self, schema: Any, outer: tuple[object, ...]) -> Any:
        def part(name: str) -> Any:
            return self._of(schema[name], outer) if name in schema else "any"

        match schema["type"]:
            case "int":
                return _integer(SimpleNamespace(**schema))
            case "datetime":
                zone = schema.get("tz_constraint")
                return _checked_if(type(zone) is int, self._time(None if zone is None else zone != "naive"))
            case "enum":
                members = schema["members"]
                return _checked_if(issubclass(schema["cls"], enum.Flag), _one_of(it.value for it in members))
            case "literal":
                return _one_of(it.value if isinstance(it, enum.Enum) else it for it in schema["expected"])
            case "nullable":
                return {"either": ["null", part("schema")]}
            case "union":
                choices = [self._resolved(it[0] if type(it) is tuple else it) for it in schema["choices"]]
                choices.sort(key=lambda it: it["type"] == "float")
                kinds = {_PYDANTICS_KINDS.get(it["type"]) for it in choices} - {None}
                return _checked_if(
                    len(kinds) < len(choices), {"either": [self._of(it, outer) for it in choices]}
                )
            case "tagged-union":
                either = {"either": [self._tagged(it, schema, outer) for it in schema["choices"].values()]}
                return _checked_if(callable(schema["discriminator"]), either)
            case "list":
                return {"list": part("items_schema")}
            case "set" | "frozenset":
                return {"set": part("items_schema")}
            case "tuple":
                items = [self._of(it, outer) for it in schema["items_schema"]]
                if "variadic_item_index" not in schema:
                    return {"tuple": items}
                return {"list": items[0]} if len(items) == 1 else _UNKNOWN
            case "dict":
                return {"map": [part("keys_schema"), part("values_schema")]}
            case "model-fields" | "typed-dict":
                return self._record(schema["fields"], outer)
            case "dataclass-args":
                return self._record({it["name"]: it for it in schema["fields"]}, outer)
            case "named-tuple":
                return {"tuple": [self._of(it["schema"], outer) for it in schema["fields"]]}
            # The same, in older releases of Pydantic.
            case "call" if hasattr(schema["function"], "_fields"):
                fields = schema["arguments_schema"]["arguments_schema"]
                return {"tuple": [self._of(it["schema"], outer) for it in fields]}
            case "model" | "dataclass" | "default" | "function-before" | "function-after" | "function-wrap":
                return part("schema")
            case "model-field" | "dataclass-field" | "typed-dict-field":
                return part("schema")
        return _PYDANTICS_SCALARS.get(schema["type"], _UNKNOWN)

    def _tagged(self, choice: Any, union: Any, outer: tuple[object, ...]) -> Any:
        """Its tag is needed, even if it has a default."""
        described = self._of(choice, outer)
        if "record" not in described or not isinstance(tag := union["discriminator"], str):
            return {"checked": described}
        return {
            "record": [
                {**it, "presence": "needed"} if it["name"] == tag else it for it in described["record"]
            ]
        }

    def _record(self, fields: Mapping[str, Any], outer: tuple[object, ...]) -> Any:
        described, is_checked = [], False
        for name, field in fields.items():
            schema, stored_name = field["schema"], field.get("serialization_alias", name)
            of, has_default = self._of(field, outer), schema["type"] == "default"
            is_needed = "default" not in schema if has_default else field.get("required", True)
            # A `None` is stored for one that is left out, unless some code could refuse or omit it.
            is_plain = "checked" not in of
            described.append(
                _field(stored_name, of, is_needed, schema.get("default", ...) if is_plain else ...)
            )
            is_checked |= field.get("validation_alias", name) != stored_name or self._sees_neighbours(schema)
        return _checked_if(is_checked, {"record": described})

    def _sees_neighbours(self, schema: Any) -> bool:
        """Whether it has a validator or a serializer that is given the record's other fields."""
        if isinstance(schema, (list, tuple)):
            return any(map(self._sees_neighbours, schema))
        if not isinstance(schema, dict) or schema.get("type") == "model":
            return False
        if schema.get("type") == "with-info" or schema.get("is_field_serializer"):
            return True
        return any(
            self._sees_neighbours(it) for name, it in schema.items() if name not in ("default", "metadata")
        )


def _checked_if(is_checked: bool, described: Any) -> Any:
    return {"checked": described} if is_checked else described


def _field(name: str, described: Any, is_needed: bool, default: Any) -> Any:
    presence = "needed" if is_needed else "null_by_default" if default is None else "defaulted"
    return {"name": name, "type": described, "presence": presence}


def _integer(rules: Any) -> Any:
    found = [(name, bound) for name in _BOUNDS if (bound := getattr(rules, name, None)) is not None]
    least = max((int(bound) + (name == "gt") for name, bound in found if name[0] == "g"), default=None)
    most = min((int(bound) - (name == "lt") for name, bound in found if name[0] == "l"), default=None)
    return _checked_if(
        any(int(bound) != bound for _, bound in found), {"integer": {"min": least, "max": most}}
    )


def _one_of(values: Iterable[Any]) -> Any:
    names, others = [], []
    for value in values:
        if type(value) is str:
            names.append(value)
        else:
            others.append({"integer": {"min": value, "max": value}} if type(value) is int else _UNKNOWN)
    return {"either": [{"names": names}] * bool(names) + others} if others else {"names": names}
