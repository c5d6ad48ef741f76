"""Pydantic's models, as `msgspec` must be told of them. The package does not need Pydantic, and never imports it."""

from typing import Any


def is_model(kind: Any) -> bool:
    return (
        isinstance(kind, type) and hasattr(kind, "__pydantic_validator__") and hasattr(kind, "model_fields")
    )


def dump(value: Any) -> Any:
    """Its fields are left to `msgspec`, so it is stored as a dataclass with the same fields would be."""
    if not is_model(type(value)):
        raise TypeError(f"Encoding objects of type {type(value).__name__} is unsupported")
    return value.model_dump(by_alias=True, round_trip=True)


def validate(kind: Any, plain: Any) -> Any:
    """`msgspec` refuses what this returns, unless it is of that type."""
    return kind.model_validate(plain) if is_model(kind) else plain
